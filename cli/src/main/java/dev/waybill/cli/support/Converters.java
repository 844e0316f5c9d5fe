package dev.waybill.cli.support;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.SettingParsers;
import dev.waybill.storage.store.Locations;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for the values of options. */
public final class Converters {
  private Converters() {}

  /** A count of at least 1. */
  public static final class PositiveInteger implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return convertValue(() -> SettingParsers.parseInteger(text, 1, 100_000));
    }
  }

  /** A size such as {@code 512m}. */
  public static final class ByteSize implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return convertValue(() -> SettingParsers.parseByteSize(text));
    }
  }

  /** A duration such as {@code 30s}. */
  public static final class TimeSpan implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return convertValue(() -> SettingParsers.parseDuration(text));
    }
  }

  /** A {@link TimeSpan} after which data is deleted, so that {@code 3M} must not mean minutes. */
  public static final class RetentionPeriod implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.strip().endsWith("M")) {
        throw new TypeConversionException(
            "the unit of '%s' is ambiguous; use m for minutes, or d for days".formatted(text));
      }
      return new TimeSpan().convert(text);
    }
  }

  /** A path or store URI, made absolute. */
  public static final class Location implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return convertValue(() -> Locations.toAbsolute(text));
    }
  }

  /** A path that is not a URI, which would otherwise name a local directory such as {@code s3:}. */
  public static final class LocalPath implements ITypeConverter<Path> {
    @Override
    public Path convert(String text) {
      if (text.matches("\\w+://.*")) {
        throw new TypeConversionException("expected a local path, but found '" + text + "'");
      }
      return Path.of(text);
    }
  }

  /** {@code HOST:PORT}. */
  public static final class HostAndPort implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      int separatorIndex = text.lastIndexOf(':');
      if (separatorIndex <= 0 || text.contains("/")) {
        throw new TypeConversionException("expected HOST:PORT, but found '" + text + "'");
      }
      return InetSocketAddress.createUnresolved(
          text.substring(0, separatorIndex),
          convertValue(
              () -> SettingParsers.parseInteger(text.substring(separatorIndex + 1), 1, 65_535)));
    }
  }

  private static <T> T convertValue(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException | WaybillException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
