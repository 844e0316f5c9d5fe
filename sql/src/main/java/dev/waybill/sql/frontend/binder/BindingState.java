package dev.waybill.sql.frontend.binder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.storage.table.HiveTable;
import dev.waybill.storage.table.TableCatalog;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TimeTravel;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The state that the binders of one statement share. */
final class BindingState {
  private final TableCatalog tables;
  private final Map<String, String> views;
  private final InstantSource submissionTime;
  private final ColumnFactory columnFactory = new ColumnFactory();
  private final SeriesPlanner seriesPlanner = new SeriesPlanner(columnFactory);
  private final LocalRandomValues localRandomValues = new LocalRandomValues();
  private final ColumnLineage lineage = new ColumnLineage();
  private final CharColumns charColumns = new CharColumns(columnFactory, lineage);
  private final Map<String, TableSnapshot> scannedTables = new LinkedHashMap<>();
  private final Map<String, Optional<TableSnapshot>> tablesByName = new HashMap<>();
  private final Map<String, List<String>> sourceColumns = new HashMap<>();
  private final StatementParameters parameters;
  private final ExpansionLimiter expansionLimiter = new ExpansionLimiter();
  private final IdentityHashMap<PlanNode, Integer> depthByNode = new IdentityHashMap<>();
  private final Set<Column> ordinalColumns = new HashSet<>();
  private final IdentityHashMap<ParserRuleContext, Integer> callIndexes = new IdentityHashMap<>();
  private final Set<String> activeFunctions = new HashSet<>();
  private final NullabilityTracker nullability;
  private @Nullable ValueSampler sampler;
  private DialectRules rules;
  private DialectOptions options;
  private boolean isDescribing;
  private int volatileCallCount;

  /** The innermost view whose query is being bound. */
  private @Nullable ViewDefinition currentView;

  private boolean hasConvertedInResult;

  BindingState(
      TableCatalog tables,
      Map<String, String> views,
      InstantSource submissionTime,
      StatementParameters parameters,
      DialectOptions dialect) {
    rules = DialectRules.of(dialect);
    options = dialect;
    this.tables = tables;
    this.views = views;
    this.submissionTime = submissionTime;
    this.parameters = parameters;
    nullability =
        new NullabilityTracker(
            parameters.isOnlyDescribed() && dialect.language() == DialectOptions.Language.SPARK);
  }

  /**
   * Returns the seed of the volatile {@code call}. Each use of a view or function has its own
   * calls.
   */
  long getSeed(ParserRuleContext call) {
    int index = callIndexes.computeIfAbsent(call, _ -> callIndexes.size());
    return Hashing.murmur3_128()
        .newHasher()
        .putString(tables.getRandomSeed(), UTF_8)
        .putInt(index)
        .hash()
        .asLong();
  }

  void recordVolatileCall() {
    volatileCallCount++;
  }

  /** Increases with each bound call of a function that Spark considers nondeterministic. */
  int getVolatileCallCount() {
    return volatileCallCount;
  }

  void authorizePythonFunction(String definitionKey) {
    tables.authorizePythonFunction(definitionKey);
  }

  /** Returns the outputs of the windows that {@link RowIdentity} has added. */
  Set<Column> getOrdinalColumns() {
    return ordinalColumns;
  }

  /** Returns the stored functions whose bodies are being bound. */
  Set<String> getActiveFunctions() {
    return activeFunctions;
  }

  InstantSource getSubmissionTime() {
    return submissionTime;
  }

  @Nullable String findViewText(String name) {
    String text = views.get(name);
    return text != null
        ? text
        : findHiveTable(name)
            .map(table -> HiveTables.createViewText(this, name, table))
            .orElse(null);
  }

  Optional<HiveTable> findHiveTable(String name) {
    return TableReferences.isFunctionName(name) ? Optional.empty() : tables.findHiveTable(name);
  }

  SeriesPlanner getSeriesPlanner() {
    return seriesPlanner;
  }

  LocalRandomValues getLocalRandomValues() {
    return localRandomValues;
  }

  NullabilityTracker getNullability() {
    return nullability;
  }

  /** Records the nullability of the columns of a query or of a star among arguments. */
  void recordColumns(ParserRuleContext syntax, List<NamedColumn> columns) {
    if (nullability.isEnabled()) {
      nullability.recordColumns(syntax, listReadableValues(columns));
    }
  }

  /** Records that an outer join or a grouping set can make {@code columns} NULL. */
  void markNullable(List<NamedColumn> columns) {
    if (nullability.isEnabled()) {
      listReadableValues(columns)
          .forEach(value ->
              nullability.recordValue(value, () -> nullability.getValue(value).withNullable(true)));
    }
  }

  private static List<Expression> listReadableValues(List<NamedColumn> columns) {
    return columns.stream().filter(NamedColumn::isReadable).map(NamedColumn::getValue).toList();
  }

  ColumnLineage getLineage() {
    return lineage;
  }

  CharColumns getCharColumns() {
    return charColumns;
  }

  ExpansionLimiter getExpansionLimiter() {
    return expansionLimiter;
  }

  ColumnFactory getColumnFactory() {
    return columnFactory;
  }

  /** Returns the same snapshot for every reference to a table. */
  Optional<TableSnapshot> findTable(String name) {
    return tablesByName
        .computeIfAbsent(name, tables::findTable)
        .map(table -> scannedTables.computeIfAbsent(table.name(), _ -> table));
  }

  /** Returns the same snapshot for every reference to one version of a table. */
  Optional<TableSnapshot> findTable(String name, TimeTravel target) {
    return findTable(name)
        .map(table -> {
          if (table.version() == null) {
            throw new WaybillException(
                ErrorCode.INVALID_QUERY,
                "AT requires an Iceberg or Delta Lake table, but " + name + " has no history");
          }
          return scannedTables.computeIfAbsent(
              table.name() + "@" + target.formatTarget(),
              versionName -> table.resolveVersion(versionName, target));
        });
  }

  List<String> listExternalTableNames() {
    return tables.listExternalTableNames();
  }

  Optional<TableDefinition> findWritableTable(String name) {
    return tables.findWritableTable(name);
  }

  Map<String, TableSnapshot> getScannedTables() {
    return Collections.unmodifiableMap(scannedTables);
  }

  String resolveName(String name) {
    String qualifiedName = TableReferences.qualifyName(name, options);
    Set<String> temporaryNames = currentView == null ? null : currentView.temporaryNames();
    return tables
        .findTemporaryName(name)
        .filter(_ -> temporaryNames == null || temporaryNames.contains(name))
        .orElseGet(() ->
            TableReferences.resolveName(
                qualifiedName,
                _ -> listObjectNames().stream().anyMatch(qualifiedName::equalsIgnoreCase)));
  }

  /** Returns the columns of the table or view {@code name} that the current query can see. */
  Relation selectSourceColumns(String name, Relation source) {
    if (currentView == null) {
      sourceColumns.put(name, source.getNames());
      return source;
    }
    List<String> names = currentView.sourceColumns().get(name);
    return names == null ? source : AddedColumns.markColumns(source, names);
  }

  /** Returns the columns of the tables and views that the statement itself names. */
  Map<String, List<String>> getSourceColumns() {
    return Map.copyOf(sourceColumns);
  }

  DialectOptions getOptions() {
    return options;
  }

  List<String> listSchemaNames() {
    return tables.listSchemaNames();
  }

  boolean isTemporary(String catalogName) {
    return tables.isTemporary(catalogName);
  }

  /** Returns a state that only derives columns, so its tables are not inputs of the statement. */
  BindingState createDescribingState() {
    var state = new BindingState(tables, views, submissionTime, parameters, options);
    state.isDescribing = true;
    return state;
  }

  boolean isDescribing() {
    return isDescribing;
  }

  /** Returns the sorted names of all tables and views. */
  List<String> listObjectNames() {
    return Stream.concat(
            tables.listTableNames().stream(),
            views.keySet().stream().filter(name -> !TableReferences.isFunctionName(name)))
        .distinct()
        .sorted()
        .toList();
  }

  /** See {@link ParameterOrigins#addColumns}. */
  void traceParameters(List<Column> outputs, List<? extends List<? extends Expression>> rows) {
    parameters.getOrigins().addColumns(outputs, rows);
  }

  StatementParameters getParameters() {
    return parameters;
  }

  /** Returns some values of {@code expression}. Valid after the statement is bound. */
  List<Literal> sampleValues(Expression expression) {
    if (sampler == null) {
      sampler = new ValueSampler(depthByNode.keySet(), scannedTables);
    }
    return sampler.sampleValues(expression);
  }

  /** Returns {@code plan}, unless it is too deep for the recursion of the planner and executor. */
  PlanNode checkDepth(PlanNode plan) {
    SqlLimits.checkLimit(
        "number of nested joins, subqueries and other operators",
        Math.ceilDiv(computeDepth(plan), SqlLimits.PROJECTIONS_PER_LEVEL),
        SqlLimits.MAX_PLAN_DEPTH);
    return plan;
  }

  private int computeDepth(PlanNode node) {
    Integer depth = depthByNode.get(node);
    if (depth == null) {
      int ownDepth = node instanceof Project ? 1 : SqlLimits.PROJECTIONS_PER_LEVEL;
      depth = ownDepth;
      for (PlanNode input : node.inputs()) {
        depth = Math.max(depth, computeDepth(input) + ownDepth);
      }
      depthByNode.put(node, depth);
    }
    return depth;
  }

  Dialect getDialect() {
    return rules.dialect();
  }

  ExpressionRules getExpressionRules() {
    return rules.expressions();
  }

  QueryRules getQueryRules() {
    return rules.queries();
  }

  /**
   * Applies the rules that depend on the whole plan {@code root}, also those of its views'
   * dialects.
   */
  PlanNode completePlan(PlanNode root) {
    checkDepth(root);
    return hasConvertedInResult ? SparkInResults.resolvePlan(root) : root;
  }

  /** Returns the value of {@code x IN (query)}, given its three-valued result {@code mark}. */
  Expression convertInResult(Expression mark, QueryContext query) {
    Expression result = getQueryRules().convertInResult(mark, query);
    hasConvertedInResult |= !result.equals(mark);
    return result;
  }

  /**
   * Runs {@code binder} with the dialect and the names that were in effect when {@code view} was
   * created.
   */
  <T> T bindInView(ViewDefinition view, Supplier<T> binder) {
    ViewDefinition outerView = currentView;
    DialectRules outerRules = rules;
    DialectOptions outerOptions = options;
    currentView = view;
    options = view.dialect();
    rules = DialectRules.of(options);
    try {
      return binder.get();
    } finally {
      currentView = outerView;
      rules = outerRules;
      options = outerOptions;
    }
  }
}
