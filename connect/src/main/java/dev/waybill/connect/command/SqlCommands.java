package dev.waybill.connect.command;

import com.google.common.collect.Maps;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.connect.relation.StatementTranslator;
import dev.waybill.connect.relation.Translation;
import dev.waybill.connect.relation.ViewResolver;
import dev.waybill.connect.result.LocalTable;
import dev.waybill.connect.session.CachedTables;
import dev.waybill.connect.session.SessionConfig;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.sql.frontend.SessionStatements;
import dev.waybill.sql.frontend.parser.ScriptScanner;
import dev.waybill.sql.frontend.parser.SparkRewrites;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.DropContext;
import dev.waybill.sql.frontend.parser.SqlParser.FormatOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryStatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.ShowTablesContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.TablePropertyContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.Variables;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.ToDF;

/** Runs {@code spark.sql}. A query is only validated; any other statement takes effect at once. */
record SqlCommands(StatementRunner runner, BufferAllocator allocator) {
  private static final Pattern ASSIGNMENT = Pattern.compile("(?is)SET ([\\w.:-]+) ?= ?(.*?) ?;?");
  private static final Pattern CACHE_STATEMENT =
      Pattern.compile(
          "(?i)(CACHE|UNCACHE|REFRESH|CLEAR) (?:CACHE|(?:LAZY )?TABLE (?:IF EXISTS )?([\\w.`]+)) ?;?");
  private static final LocalTable NO_RESULT = new LocalTable(List.of(), List.of());

  /** Returns the relation of the DataFrame that the call returns. */
  Relation runCommand(Relation command) {
    SQL written =
        (command.hasWithRelations() ? command.getWithRelations().getRoot() : command).getSql();
    Map<String, String> textArguments =
        Maps.transformValues(
            written.getNamedArgumentsMap(), argument -> argument.getLiteral().getString());
    String sql =
        SparkRewrites.rewriteStatement(
            SessionConfig.substituteVariables(runner.getSession(), written.getQuery()),
            SqlText.SPARK_SYNTAX,
            textArguments);
    SQL source = written.toBuilder().setQuery(sql).build();
    Relation input = replaceSql(command, source);
    Optional<String> sessionStatement =
        ScriptScanner.findSessionStatement(source.getQuery(), SqlText.SPARK_SYNTAX);
    if (sessionStatement.isPresent()
        && (applyCacheStatement(sessionStatement.get()) || applySettings(sessionStatement.get()))) {
      return NO_RESULT.toRelation(allocator);
    }
    StatementContext statement = SqlText.parseStatement(source.getQuery());
    if (statement instanceof QueryStatementContext) {
      var _ = Translation.forAnalysis(runner).translateRelation(input);
      return input;
    } else if (statement instanceof CreateContext create && create.TEMPORARY() != null) {
      createView(create, input, source);
      if (written.getQuery().strip().regionMatches(true, 0, "CACHE", 0, "CACHE".length())) {
        new TemporaryViews(runner).cacheView(create.name().getText());
      }
      return NO_RESULT.toRelation(allocator);
    } else if (statement instanceof DropContext drop
        && new TemporaryViews(runner).dropView(drop.name().getText())) {
      return NO_RESULT.toRelation(allocator);
    }
    if (statement instanceof ShowTablesContext show && show.TABLES() != null) {
      var catalog = new CatalogReader(runner);
      return catalog
          .showTables(
              show.name() == null ? catalog.getCurrentDatabase() : show.name().getText(),
              show.string() == null ? "" : Syntax.getStringValue(show.string()))
          .toRelation(allocator);
    } else if (sql.matches(
        "(?is)\\s*CREATE\\s+(OR\\s+REPLACE\\s+)?TEMP(ORARY)?\\s+FUNCTION\\b.*")) {
      throw Refusals.createUnsupported(
          "In spark.sql, a temporary function instead of a stored one");
    }
    var translation = Translation.forAction(runner);
    translation.addReferences(input.getWithRelations());
    QueryInfo query =
        runner
            .findMainStatement()
            .orElseGet(() ->
                runner.runMainStatement(
                    new StatementTranslator(translation, source).translateStatement(statement)));
    new CachedTables(runner).invalidateTargets(query);
    boolean returnsRows =
        statement.getStart().getText().matches("(?i)SHOW|DESC|DESCRIBE|EXPLAIN|CALL");
    return (returnsRows ? readTable(query) : NO_RESULT).toRelation(allocator);
  }

  /** Jobs select the columns of DESCRIBE by Spark's names. */
  private LocalTable readTable(QueryInfo query) {
    List<Field> fields = query.requireResult().fields();
    List<List<Constant>> rows = runner.readRows(query);
    if (Lists.map(fields, Field::name).equals(List.of("column_name", "column_type"))) {
      fields =
          Lists.map(
              List.of("col_name", "data_type", "comment"), name -> new Field(name, Type.VARCHAR));
      rows =
          Lists.map(
              rows,
              row -> List.of(row.getFirst(), row.getLast(), new Constant(Type.VARCHAR, null)));
    }
    return new LocalTable(
        fields, Lists.map(rows, row -> row.stream().map(Constant::value).toList()));
  }

  private boolean applyCacheStatement(String sql) {
    Matcher statement = CACHE_STATEMENT.matcher(sql);
    if (!statement.matches()) {
      return false;
    }
    var views = new TemporaryViews(runner);
    switch (Syntax.foldCase(statement.group(1))) {
      case "cache" -> views.cacheView(statement.group(2));
      case "uncache" -> views.uncacheView(statement.group(2));
      case "refresh" ->
          new CachedTables(runner)
              .invalidateSource(ViewResolver.getKey(SqlText.splitName(statement.group(2))));
      default -> new CachedTables(runner).unpersistAllPlans();
    }
    return true;
  }

  /** Returns false if the cluster must run {@code sql}. */
  private boolean applySettings(String sql) {
    Matcher assignment = ASSIGNMENT.matcher(sql);
    if (assignment.matches() && !SessionConfig.isSetting(assignment.group(1))) {
      SessionConfig.setProperties(
          runner.getSession(),
          Map.of(
              assignment.group(1), assignment.group(2).replaceFirst("(?s)^(['\"])(.*)\\1$", "$2")));
      return true;
    }
    Optional<Map<String, String>> settings =
        SessionStatements.parseSettings(sql, SqlText.SPARK_SYNTAX, new Variables(Map.of()));
    settings.ifPresent(values -> SessionConfig.setSettings(runner.getSession(), values));
    return settings.isPresent();
  }

  private void createView(CreateContext create, Relation input, SQL source) {
    if (create.VIEW() == null) {
      throw Refusals.createUnsupported("In spark.sql, a temporary table instead of a view");
    }
    Relation relation =
        create.query() == null
            ? createFileRelation(create)
            : replaceSql(
                input, source.toBuilder().setQuery(Syntax.getSourceText(create.query())).build());
    List<String> names = Syntax.getCreatedColumnNames(create);
    new TemporaryViews(runner)
        .createView(
            (create.GLOBAL() == null ? "" : TemporaryViews.GLOBAL_PREFIX) + create.name().getText(),
            (names.isEmpty()
                    ? relation.toBuilder()
                    : Relation.newBuilder()
                        .setToDf(
                            ToDF.newBuilder()
                                .setInput(relation.toBuilder().clearCommon())
                                .addAllColumnNames(names)))
                .setCommon(input.getCommon())
                .build(),
            create.REPLACE() != null,
            /* isSql= */ true);
  }

  /** Translates {@code USING format OPTIONS (...)}. */
  private static Relation createFileRelation(CreateContext create) {
    Relation.Builder relation = Relation.newBuilder();
    Read.DataSource.Builder files = relation.getReadBuilder().getDataSourceBuilder();
    Syntax.findNodes(create, FormatOptionContext.class)
        .forEach(format -> files.setFormat(Syntax.getIdentifier(format.identifier())));
    for (TablePropertyContext option : Syntax.findNodes(create, TablePropertyContext.class)) {
      files.putOptions(
          String.join(".", Lists.map(option.propertyKey().label(), Syntax::getIdentifier)),
          option.string() == null
              ? option.getStop().getText()
              : Syntax.getStringValue(option.string()));
    }
    if (create.columnDefinitions() != null) {
      files.setSchema(Syntax.getSourceText(create.columnDefinitions()));
    }
    return relation.build();
  }

  private static Relation replaceSql(Relation input, SQL source) {
    Relation.Builder relation = input.toBuilder();
    (input.hasWithRelations() ? relation.getWithRelationsBuilder().getRootBuilder() : relation)
        .setSql(source);
    return relation.build();
  }
}
