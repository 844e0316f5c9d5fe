package dev.waybill.connect.relation;

import com.google.common.collect.Sets;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.Type;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.sql.frontend.StatementDescription;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WithRelations;
import org.jspecify.annotations.Nullable;

/**
 * The state of the translation of one request to Spark SQL. The translation resolves only names.
 * Types and values are the binder's, which it asks where the shape of a result depends on a type.
 */
public final class Translation {
  private static final Pattern GENERATED_SUFFIX = Pattern.compile("#\\d+");
  private static final Pattern SPECIAL_CHARACTERS = Pattern.compile("\\W+");
  private static final int MAX_NAME_LENGTH = 30;

  /** Bounds the expansion of views, each of which can read its predecessor several times. */
  private static final int MAX_NAME_COUNT = 200_000;

  private final StatementRunner runner;
  private final DialectOptions options;
  private final Map<String, List<Field>> fieldsBySource = new HashMap<>();
  private final Map<Column, Type> knownTypes = new HashMap<>();
  private final Map<Long, Relation> referencedPlans = new HashMap<>();
  private final SequencedMap<String, Term> arraysByVariable = new LinkedHashMap<>();
  private final Set<String> definitionIds = new HashSet<>();
  private final List<QueryBlock.Item> precomputedItems = new ArrayList<>();

  /** The attributes that grouping sets or {@code unpivot} have produced. */
  private final Set<Integer> expandedAttributeIds = new HashSet<>();

  private final ViewResolver views;
  private final CacheTranslator caches;
  private final FrameSorter sorter = new FrameSorter(this);
  private final boolean isAction;
  private @Nullable Scope outerScope;
  private IndirectReads indirectReads = new IndirectReads();
  private RandomDraws draws = new RandomDraws();
  private int nameCount;
  private int namedDepth;

  private Translation(StatementRunner runner, boolean isAction) {
    this.runner = runner;
    this.isAction = isAction;
    caches = new CacheTranslator(this);
    options = DialectOptions.of(runner.getSession().getSettings());
    views = new ViewResolver(this);
  }

  /** Starts the translation of a plan that will run. It fills the caches of the plan. */
  public static Translation forAction(StatementRunner runner) {
    return new Translation(runner, true);
  }

  public static Translation forAnalysis(StatementRunner runner) {
    return new Translation(runner, false);
  }

  /** Removes the suffixes of generated names, and the positions in a generated text. */
  public static String cleanMessage(String message) {
    return GENERATED_SUFFIX.matcher(SqlException.removePositions(message)).replaceAll("");
  }

  /** Returns Spark's name of the current schema. */
  public static String getCurrentDatabase(DialectOptions options) {
    return options.schema().equals(DialectOptions.DEFAULT_SCHEMA) ? "default" : options.schema();
  }

  public Frame translateRelation(Relation relation) {
    int viewCount = views.getExpandedIds().size();
    Frame frame = translateOperator(relation, new ArrayList<>());
    List<String> viewIds = views.getExpandedIds().subList(viewCount, views.getExpandedIds().size());
    Frame result =
        relation.getCommon().hasPlanId()
            ? caches.applyCache(
                frame.withPlanId(relation.getCommon().getPlanId()), relation, viewIds, isAction)
            : frame.withPlanId(-1);
    draws.addInput(relation, result);
    return result;
  }

  /** Starts again without a cache that the operator's random values must not read. */
  private Frame translateOperator(Relation relation, List<Runnable> cacheChecks) {
    int viewCount = views.getExpandedIds().size();
    int retainedCount = sorter.getRetainedCount();
    IndirectReads readsOfParent = indirectReads;
    var reads = new IndirectReads();
    indirectReads = reads;
    RandomDraws drawsOfParent = draws;
    draws = new RandomDraws();
    Frame frame =
        reads.restoreAttributes(
            caches.translateInputs(
                relation, () -> new RelationTranslator(this).translateRelation(relation)));
    List<String> viewIds = views.getExpandedIds().subList(viewCount, views.getExpandedIds().size());
    Set<Long> laterCacheIds =
        isAction ? draws.addChecks(this, relation, frame, viewIds, cacheChecks) : Set.of();
    draws = drawsOfParent;
    indirectReads = readsOfParent;
    sorter.setWindowKeys(List.of());
    if (laterCacheIds.isEmpty()) {
      return frame;
    }
    viewIds.clear();
    sorter.setRetainedCount(retainedCount);
    return caches.bypassCaches(
        laterCacheIds, cacheChecks, () -> translateOperator(relation, cacheChecks));
  }

  /** Returns the schema, after the binder has validated the whole plan. */
  public DataType describeFrame(Frame frame) {
    StatementDescription description = runner.describeStatement(frame.formatQuery());
    return DataTypes.applyNullability(
        frame.createSchema(description.resultFields()),
        new Nullability(false, Lists.map(listNullability(description), Nullability::parseText)));
  }

  /** Returns the text of each column's nullability. */
  List<String> describeNullability(Frame frame) {
    return listNullability(
        runner.describeStatement(
            frame
                .block()
                .formatUncheckedQuery(
                    frame.attributes().isEmpty() ? "1" : QueryBlock.joinNames(frame.getColumns()),
                    frame.getColumns())));
  }

  /** A leader of an earlier release omits it. */
  private static List<String> listNullability(StatementDescription description) {
    return Objects.requireNonNullElse(description.resultNullability(), List.of());
  }

  public Frame translateFileRows(Relation relation) {
    return sorter.translateFileRows(relation);
  }

  public Frame limitRows(Frame frame, long rowCount) {
    return addClause(frame, "LIMIT " + rowCount, List.of());
  }

  public DialectOptions getOptions() {
    return options;
  }

  public CacheTranslator getCaches() {
    return caches;
  }

  public ViewResolver getViews() {
    return views;
  }

  Set<Integer> getExpandedAttributeIds() {
    return expandedAttributeIds;
  }

  FrameSorter getSorter() {
    return sorter;
  }

  boolean isAction() {
    return isAction;
  }

  boolean isInSubquery() {
    return outerScope != null;
  }

  StatementRunner getRunner() {
    return runner;
  }

  Scope createScope(Frame... inputs) {
    return new Scope(List.of(inputs), false, false, indirectReads, List.of(), Map.of(), outerScope);
  }

  ExpressionTranslator createTranslator(Frame... inputs) {
    return new ExpressionTranslator(this, createScope(inputs));
  }

  /** Makes the references of {@code relation} available to its subquery expressions or its SQL. */
  public void addReferences(WithRelations relation) {
    for (Relation plan : relation.getReferencesList()) {
      if (relation.getRoot().hasSql() && plan.hasSubqueryAlias()) {
        views.addNamedPlan(plan.getSubqueryAlias().getAlias(), plan);
      } else {
        referencedPlans.put(plan.getCommon().getPlanId(), plan);
      }
    }
  }

  Relation getReferencedPlan(long planId) {
    Relation plan = referencedPlans.get(planId);
    if (plan == null) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "The request lacks the plan " + planId);
    }
    return plan;
  }

  /**
   * Translates a relation that can reference the columns of {@code scope}, or none if it is null.
   */
  Frame translateNested(Relation relation, @Nullable Scope scope) {
    Scope previous = outerScope;
    outerScope = scope;
    try {
      return translateRelation(relation);
    } finally {
      outerScope = previous;
    }
  }

  /**
   * Returns a column whose name starts like {@code name}, so that plans and errors are readable.
   */
  Column createColumn(String name) {
    SqlLimits.checkLimit(
        "number of columns and operators in the expanded plan", ++nameCount, MAX_NAME_COUNT);
    String prefix =
        SPECIAL_CHARACTERS
            .matcher(name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)))
            .replaceAll("_");
    return new Column("`" + prefix + "#" + nameCount + "`");
  }

  /** Runs {@code translator} for a select item whose label becomes the name of its column. */
  <T> T translateUnaliased(Supplier<T> translator) {
    namedDepth++;
    try {
      return translator.get();
    } finally {
      namedDepth--;
    }
  }

  /** Returns the column of {@code term}, which a projection computes before its next item. */
  Term precomputeTerm(Term term) {
    Attribute result = createAttribute(term.name());
    precomputedItems.add(QueryBlock.Item.of(term, result.column()));
    return Term.ofAttribute(result);
  }

  List<QueryBlock.Item> takePrecomputedItems() {
    List<QueryBlock.Item> items = List.copyOf(precomputedItems);
    precomputedItems.clear();
    return items;
  }

  boolean callsPython() {
    return !definitionIds.isEmpty();
  }

  boolean isInUnaliasedItem() {
    return namedDepth > 0;
  }

  /** Returns a suffix that makes a name unique, and that error messages omit. */
  String createSuffix() {
    return "#" + ++nameCount;
  }

  /** Stores the definition of a Python function, and returns its key. */
  String putDefinition(byte[] content) {
    Session session = runner.getSession();
    String objectId = Session.computeObjectId(content);
    if (definitionIds.add(objectId) && !session.hasObject(objectId)) {
      var _ = session.putObject(content);
    }
    return session.getObjectKey(objectId);
  }

  Attribute createAttribute(String name) {
    Column column = createColumn(name);
    return new Attribute(nameCount, column, name, List.of(), "");
  }

  /** Returns a new attribute with the values of {@code source}. */
  Attribute createAlias(Attribute source, String name) {
    return createAttribute(name).withColumn(source.column()).withMetadata(source.metadata());
  }

  QueryBlock createBlock(
      QueryBlock.Kind kind, String source, List<QueryBlock> inputs, List<QueryBlock> passedInputs) {
    return new QueryBlock(
        createColumn("q"),
        kind,
        source,
        inputs,
        passedInputs,
        (block, sql) -> draws.addCalls(block, sql));
  }

  /** Returns a block that reads {@code input} and passes its columns on. */
  QueryBlock createBlock(QueryBlock.Kind kind, QueryBlock input) {
    return createBlock(kind, input.getName(), List.of(input), List.of(input));
  }

  /** Returns the block of a FROM item, whose columns become {@code columns} by position. */
  QueryBlock createSourceBlock(String source, List<Column> columns, List<QueryBlock> inputs) {
    String alias = columns.isEmpty() ? "" : " AS t(" + QueryBlock.joinNames(columns) + ")";
    QueryBlock block = createBlock(QueryBlock.Kind.CLOSED, source + alias, inputs, List.of());
    columns.forEach(
        column -> block.addItem(new QueryBlock.Item(column.sql(), List.of(column), Set.of())));
    return block;
  }

  /** Returns the rows that a clause such as ORDER BY, which reads {@code terms}, selects. */
  Frame addClause(Frame input, String clause, List<Term> terms) {
    QueryBlock block =
        createBlock(QueryBlock.Kind.CLOSED, input.block())
            .addClause(clause, Term.collectColumns(terms));
    return input.derive(block, input.attributes());
  }

  Frame filterRows(Frame input, Term condition) {
    QueryBlock block =
        createBlock(QueryBlock.Kind.EXTENSIBLE, input.block())
            .addClause("WHERE " + condition.sql(), condition.columns());
    return input.derive(block, input.attributes());
  }

  /** Returns a frame with an attribute for each of {@code terms}. */
  Frame projectTerms(Frame input, List<Term> terms) {
    var projection = new Projection(this, input);
    return projection.createFrame(Lists.map(terms, projection::addTerm));
  }

  /** Returns the columns of a FROM item that reads no block. */
  List<Field> describeSource(String source) {
    return fieldsBySource.computeIfAbsent(
        source, _ -> runner.describeQuery("SELECT * FROM " + source));
  }

  void addElementVariable(String variable, Term array) {
    arraysByVariable.put(variable, array);
  }

  void recordType(Column column, Type type) {
    knownTypes.put(column, type);
  }

  List<Type> describeAttributes(Frame frame) {
    if (!knownTypes.keySet().containsAll(frame.getColumns())) {
      List<Field> fields =
          describeItems(
              frame.block(),
              QueryBlock.joinNames(frame.getColumns()),
              Set.copyOf(frame.getColumns()));
      for (int index = 0; index < fields.size(); index++) {
        recordType(frame.attributes().get(index).column(), fields.get(index).type());
      }
    }
    return Lists.map(frame.getColumns(), column -> Objects.requireNonNull(knownTypes.get(column)));
  }

  /** Returns false if the type is unknown, as it is for the parameter of a lambda. */
  boolean isMap(Scope scope, Term term) {
    return scope.variables().isEmpty()
        && !scope.seesDropped()
        && describeTerm(scope, term).getFirst().type() instanceof MapType;
  }

  /** Returns the columns that {@code term} computes in {@code scope}. A generator has several. */
  List<Field> describeTerm(Scope scope, Term term) {
    Attribute attribute = term.attribute();
    Type knownType = attribute == null ? null : knownTypes.get(attribute.column());
    if (knownType != null) {
      return List.of(new Field(term.name(), knownType));
    }
    String sql = term.sql();
    Set<Column> columns = new HashSet<>(term.columns());
    // An element of its array has the type of a lambda's parameter. The innermost lambda comes
    // first.
    for (Map.Entry<String, Term> variable : arraysByVariable.reversed().entrySet()) {
      if (sql.contains(variable.getKey())
          && scope.variables().values().stream()
              .anyMatch(visible -> visible.sql().equals(variable.getKey()))) {
        sql = sql.replace(variable.getKey(), "get(" + variable.getValue().sql() + ", 0)");
        columns.addAll(variable.getValue().columns());
      }
    }
    return describeItems(crossJoinInputs(scope), sql, columns);
  }

  List<Field> describeItems(QueryBlock block, String selectList, Set<Column> columns) {
    String query = block.formatUncheckedQuery(selectList, columns);
    Set<Column> usedColumns = Sets.union(block.collectUsedColumns(), columns);
    for (Scope scope = outerScope; scope != null; scope = scope.outer()) {
      if (scope.getAttributes().stream()
          .anyMatch(attribute -> usedColumns.contains(attribute.column()))) {
        query =
            crossJoinInputs(scope).formatUncheckedQuery("s.*", usedColumns)
                + ", LATERAL ("
                + query
                + ") AS s";
      }
    }
    return runner.describeQuery(query);
  }

  /** Has at most one row, so that a LATERAL subquery after it may have a random value. */
  private QueryBlock crossJoinInputs(Scope scope) {
    List<QueryBlock> blocks = Lists.map(scope.inputs(), Frame::block);
    return createBlock(
        QueryBlock.Kind.CLOSED,
        "(SELECT * FROM %s LIMIT 1)"
            .formatted(String.join(", ", Lists.map(blocks, QueryBlock::getName))),
        blocks,
        blocks);
  }
}
