package dev.waybill.cli.session;

import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.sql.frontend.parser.Variables;
import dev.waybill.storage.store.Locations;
import dev.waybill.storage.table.ExternalCatalogs;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that apply to every statement of a command. */
public final class StatementOptions {
  @Option(names = "--param", paramLabel = "NAME=VALUE", description = "Binds :NAME as a value")
  Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = {"-d", "--define", "--hivevar"},
      paramLabel = "NAME=VALUE",
      description = "Replaces $${NAME} with the text VALUE")
  Map<String, String> definitions = new LinkedHashMap<>();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Query setting")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--table",
      paramLabel = "[SCHEMA.]NAME=URI",
      description = "Adds a table located outside DATA")
  Map<String, String> tables = new LinkedHashMap<>();

  private final ConnectionOptions connectionOptions;

  public StatementOptions(ConnectionOptions connectionOptions) {
    this.connectionOptions = connectionOptions;
  }

  @Option(
      names = "--pool",
      paramLabel = "POOL",
      description = "Runs in this pool instead of the user's default")
  @Nullable String poolName;

  /** Reports an invalid setting as a usage error, before any statement runs. */
  public void validateSettings() {
    try {
      var _ = createSettings();
      var _ = createVariables();
    } catch (WaybillException e) {
      throw new UsageException(e.getMessage());
    }
  }

  /** Changes a setting for the following statements. */
  public void setSetting(String key, String value) {
    Map<String, String> changed = new HashMap<>(settings);
    changed.put(key, value);
    var _ = DialectOptions.of(changed);
    settings.put(key, value);
  }

  public Variables createVariables() {
    return new Variables(definitions);
  }

  public DialectOptions getDialect() {
    return DialectOptions.of(settings);
  }

  public Collection<String> getTableLocations() {
    return tables.values();
  }

  public QueryRequest createRequest(String name, String sql) {
    return new QueryRequest(
        UUID.randomUUID().toString(),
        name,
        sql,
        ParameterValue.ofUntyped(parameters),
        createSettings(),
        getAbsoluteTables(),
        "");
  }

  /** Returns the request of a run. An empty {@code runId} makes it unrepeatable. */
  public RunRequest createRunRequest(
      List<RunRequest.Statement> statements, String runId, int concurrency) {
    try {
      return new RunRequest(
          UUID.randomUUID().toString(),
          runId.isEmpty() ? null : new RunId(runId),
          statements,
          concurrency,
          ParameterValue.ofUntyped(parameters),
          createSettings(),
          getAbsoluteTables(),
          RunRequest.Repetition.DEFAULT,
          definitions);
    } catch (WaybillException e) {
      throw new UsageException(e.getMessage());
    }
  }

  private Map<String, String> getAbsoluteTables() {
    Map<String, String> absoluteTables = new HashMap<>(tables);
    absoluteTables.replaceAll((_, location) -> Locations.toAbsolute(location));
    connectionOptions
        .getSubmittedCatalogs()
        .forEach((name, url) -> absoluteTables.put(name + ExternalCatalogs.CATALOG_SUFFIX, url));
    return absoluteTables;
  }

  private QuerySettings createSettings() {
    var explicit = new QuerySettings(settings);
    return poolName == null || settings.containsKey(QuerySettings.QUERY_POOL.key())
        ? explicit
        : explicit.withValue(QuerySettings.QUERY_POOL, poolName);
  }
}
