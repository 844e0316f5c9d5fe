package dev.waybill.common.setting;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/** The time at which a run should have ended. */
public interface Deadline {
  Optional<Instant> resolveTime(Instant submissionTime);

  /** Accepts {@code none}, a duration after the submission, or a time with an offset. */
  static Deadline parseDeadline(String text) {
    if (text.equalsIgnoreCase("none")) {
      return _ -> Optional.empty();
    }
    if (!text.contains(":")) {
      Duration delay = SettingParsers.parseDuration(text);
      return submissionTime -> Optional.of(submissionTime.plus(delay));
    }
    try {
      Instant time = OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
      return _ -> Optional.of(time);
    } catch (DateTimeParseException e) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a duration such as 4h, or a time with an offset such as 2027-01-08T06:00Z, but found '%s'"
              .formatted(text),
          e);
    }
  }
}
