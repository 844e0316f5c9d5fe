package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Runs and assertions for planted causes. No assertion bounds a time: each cause takes a share of
 * the slots that does not shrink on a loaded machine, because it grows with the work.
 */
final class ProfileAssertions {
  private ProfileAssertions() {}

  /** Returns a run that executes {@code count} copies of {@code sql} at once, without reuse. */
  static RunRequest createRequest(String sql, int count, Map<String, String> settings) {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("reuse.enabled", "false");
    return new RunRequest(
        UUID.randomUUID().toString(),
        null,
        IntStream.range(0, count)
            .mapToObj(index -> new RunRequest.Statement("q" + index, sql, null))
            .toList(),
        count,
        Map.of(),
        new QuerySettings(allSettings),
        Map.of());
  }

  static void assertMainCause(RunProfile profile, RunProfile.CauseKind kind, String description) {
    assertThat(profile.state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(profile.mainCause().kind())
        .as("the main one of %s", profile.causes())
        .isEqualTo(kind);
    assertThat(profile.mainCause().description()).contains(description);
    double capacitySeconds = profile.slotCount() * profile.elapsedTime().toMillis() / 1e3;
    assertThat(ProfileNumbers.sumSeconds(profile.slotSeconds()))
        .isCloseTo(capacitySeconds, withinPercentage(1));
    assertThat(profile.causes().stream().mapToDouble(RunProfile.Cause::slotSeconds).sum())
        .isCloseTo(capacitySeconds, withinPercentage(1));
  }
}
