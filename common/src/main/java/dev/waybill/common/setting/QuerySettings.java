package dev.waybill.common.setting;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The validated settings of one query. {@code overrides} holds the values that the user set. */
public record QuerySettings(Map<String, String> overrides) {
  private static final Map<String, Setting<?>> SETTINGS = new TreeMap<>();

  /** The forced partition count, or 0 for {@code auto}. */
  public static final Setting<Integer> SHUFFLE_PARTITIONS =
      define(
          "shuffle.partitions",
          "auto",
          text ->
              text.equalsIgnoreCase("auto") ? 0 : SettingParsers.parseInteger(text, 1, 1_000_000),
          "A number forces that many partitions in every hash shuffle");

  public static final Setting<Boolean> SHUFFLE_COALESCE =
      defineSwitch("shuffle.coalesce", "`false` runs one reduce task per partition");
  public static final Setting<Boolean> SCAN_COALESCE =
      defineSwitch("scan.coalesce", "`false` never combines files into one task");
  public static final Setting<Boolean> SCAN_PRUNING =
      defineSwitch("scan.pruning", "`false` ignores Parquet statistics when filtering");
  public static final Setting<Boolean> JOIN_BROADCAST =
      defineSwitch("join.broadcast", "`false` shuffles both inputs of every equi-join");
  public static final Setting<Duration> QUERY_TIMEOUT =
      define(
          "query.timeout",
          "24h",
          SettingParsers::parseDuration,
          "The query fails this long after its submission");

  public static final QuerySettings DEFAULTS = new QuerySettings(Map.of());

  public QuerySettings {
    overrides = Collections.unmodifiableMap(new TreeMap<>(overrides));
    overrides.forEach(QuerySettings::validateValue);
  }

  public static List<Setting<?>> listSettings() {
    return List.copyOf(SETTINGS.values());
  }

  public <T> T get(Setting<T> setting) {
    return setting.parser().apply(overrides.getOrDefault(setting.key(), setting.defaultText()));
  }

  private static void validateValue(String key, String text) {
    Setting<?> setting = SETTINGS.get(key);
    if (setting == null) {
      throw new WaybillException(
          ErrorCode.INVALID_SETTING,
          "Unknown setting '%s'; expected one of %s".formatted(key, SETTINGS.keySet()));
    }
    try {
      var _ = setting.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new WaybillException(
          ErrorCode.INVALID_SETTING, "Invalid value for %s: %s".formatted(key, e.getMessage()), e);
    }
  }

  private static Setting<Boolean> defineSwitch(String key, String description) {
    return define(key, "true", SettingParsers::parseBoolean, description);
  }

  private static <T> Setting<T> define(
      String key, String defaultText, Function<String, T> parser, String description) {
    var setting = new Setting<>(key, defaultText, parser, description);
    SETTINGS.put(key, setting);
    return setting;
  }
}
