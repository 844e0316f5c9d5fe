package dev.waybill.connect.command;

import com.google.common.base.CaseFormat;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Type;
import dev.waybill.connect.relation.ViewResolver;
import dev.waybill.connect.result.LocalTable;
import dev.waybill.connect.session.CachedTables;
import dev.waybill.connect.session.SessionConfig;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Catalog;

/** Runs the methods of {@code spark.catalog}. */
record CatalogCommands(StatementRunner runner) {
  private static final LocalTable NO_RESULT = new LocalTable(List.of(), List.of());

  LocalTable runCommand(Catalog command) {
    var reader = new CatalogReader(runner);
    var views = new TemporaryViews(runner);
    var caches = new CachedTables(runner);
    return switch (command.getCatTypeCase()) {
      case CURRENT_CATALOG -> LocalTable.ofValue(Type.VARCHAR, CatalogReader.CATALOG_NAME);
      case CURRENT_DATABASE -> LocalTable.ofValue(Type.VARCHAR, reader.getCurrentDatabase());
      case SET_CURRENT_CATALOG -> {
        if (!command.getSetCurrentCatalog().getCatalogName().equals(CatalogReader.CATALOG_NAME)) {
          throw Refusals.createUnsupported(
              "A current catalog other than spark_catalog, instead of USE catalog.namespace,");
        }
        yield NO_RESULT;
      }
      case SET_CURRENT_DATABASE -> {
        reader.checkDatabase(command.getSetCurrentDatabase().getDbName());
        SessionConfig.setSettings(
            runner.getSession(),
            Map.of(QuerySettings.SQL_SCHEMA.key(), command.getSetCurrentDatabase().getDbName()));
        yield NO_RESULT;
      }
      case LIST_CATALOGS -> CatalogReader.listCatalogs(command.getListCatalogs().getPattern());
      case LIST_DATABASES -> reader.listDatabases(command.getListDatabases().getPattern());
      case GET_DATABASE -> reader.getDatabase(command.getGetDatabase().getDbName());
      case DATABASE_EXISTS ->
          LocalTable.ofValue(
              Type.BOOLEAN, reader.hasDatabase(command.getDatabaseExists().getDbName()));
      case LIST_TABLES ->
          reader.listTables(
              command.getListTables().hasDbName()
                  ? command.getListTables().getDbName()
                  : reader.getCurrentDatabase(),
              command.getListTables().getPattern());
      case GET_TABLE ->
          reader.getTable(
              qualifyName(command.getGetTable().getDbName(), command.getGetTable().getTableName()));
      case LIST_COLUMNS ->
          reader.listColumns(
              qualifyName(
                  command.getListColumns().getDbName(), command.getListColumns().getTableName()));
      case TABLE_EXISTS -> {
        String name =
            qualifyName(
                command.getTableExists().getDbName(), command.getTableExists().getTableName());
        yield LocalTable.ofValue(
            Type.BOOLEAN, views.hasView(name) || reader.hasTable(SqlText.quoteTableName(name)));
      }
      case DROP_TEMP_VIEW ->
          LocalTable.ofValue(Type.BOOLEAN, views.dropView(command.getDropTempView().getViewName()));
      case DROP_GLOBAL_TEMP_VIEW ->
          LocalTable.ofValue(
              Type.BOOLEAN,
              views.dropView(
                  TemporaryViews.GLOBAL_PREFIX + command.getDropGlobalTempView().getViewName()));
      case IS_CACHED ->
          LocalTable.ofValue(Type.BOOLEAN, views.isCached(command.getIsCached().getTableName()));
      case CACHE_TABLE -> runAction(() -> views.cacheView(command.getCacheTable().getTableName()));
      case UNCACHE_TABLE ->
          runAction(() -> views.uncacheView(command.getUncacheTable().getTableName()));
      case CLEAR_CACHE -> runAction(caches::unpersistAllPlans);
      case REFRESH_TABLE ->
          runAction(() ->
              caches.invalidateSource(
                  ViewResolver.getKey(
                      SqlText.splitName(command.getRefreshTable().getTableName()))));
      case REFRESH_BY_PATH ->
          runAction(() -> caches.invalidateSource(command.getRefreshByPath().getPath()));
      // Every statement lists the current partitions of its tables.
      case RECOVER_PARTITIONS -> NO_RESULT;
      default ->
          throw Refusals.createUnsupported(
              "The catalog method "
                  + CaseFormat.UPPER_UNDERSCORE.to(
                      CaseFormat.LOWER_CAMEL, command.getCatTypeCase().name()));
    };
  }

  private static LocalTable runAction(Runnable action) {
    action.run();
    return NO_RESULT;
  }

  private static String qualifyName(String database, String table) {
    return database.isEmpty() ? table : database + "." + table;
  }
}
