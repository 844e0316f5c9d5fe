package dev.waybill.connect.relation;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.waybill.connect.type.Refusals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One SELECT of the generated statement, which becomes a common table expression. Blocks form a
 * tree. Since column names are unique, a block can pass on any column of its inputs, and does so if
 * a later block reads it.
 */
final class QueryBlock {
  /** Whether further items can join the select list. */
  enum Kind {
    /** It has a row for each input row, so its items can also be computed by its input. */
    PROJECTION,
    /** It selects or combines rows, and can compute further items for them. */
    EXTENSIBLE,
    CLOSED
  }

  /** An item of the select list. A generator has several outputs. */
  record Item(String sql, List<Column> outputs, Set<Column> inputs) {
    static final Item ALL_COLUMNS = new Item("*", List.of(new Column("*")), Set.of());

    static Item of(Term term, Column output) {
      return new Item(term.sql(), List.of(output), term.columns());
    }

    String formatSql() {
      String names = joinNames(outputs);
      return sql.equals(names)
          ? sql
          : sql + " AS " + (outputs.size() == 1 ? names : "(" + names + ")");
    }
  }

  private final Column name;
  private final Kind kind;
  private final String source;
  private final List<QueryBlock> inputs;
  private final List<QueryBlock> passedInputs;
  private final BiConsumer<QueryBlock, String> textListener;
  private final List<Consumer<String>> inputChecks = new ArrayList<>();
  private final List<Item> items = new ArrayList<>();
  private final Set<Column> ownColumns = new LinkedHashSet<>();
  private final Set<Column> usedColumns = new HashSet<>();
  private Set<Column> distinctKeys = Set.of();
  private Set<Column> distinctColumns = Set.of();
  private String clauses = "";
  private boolean allowsStar = true;
  private boolean isOrdered;
  private boolean hasFileOrder;
  private boolean hasFewLocalRows;
  private boolean hasFixedInput;
  private boolean requiresSavedRows;
  private long cachedPlanId = -1;
  private Runnable drawListener = () -> {};

  /** The FROM clause of a table with the rows of this block, and its names of their columns. */
  private String savedSource = "";

  private Map<Column, String> savedNames = Map.of();

  /**
   * @param source the FROM clause without its keyword, or empty
   * @param inputs the blocks that {@code source} names
   * @param passedInputs those whose columns are visible in the select list and may be passed on
   * @param textListener receives the SQL of each added item and clause
   */
  QueryBlock(
      Column name,
      Kind kind,
      String source,
      List<QueryBlock> inputs,
      List<QueryBlock> passedInputs,
      BiConsumer<QueryBlock, String> textListener) {
    this.textListener = textListener;
    this.name = name;
    this.kind = kind;
    this.source = source;
    this.inputs = inputs;
    this.passedInputs = passedInputs;
    isOrdered = inputs.size() == 1 && passedInputs.size() == 1 && inputs.getFirst().isOrdered;
    hasFileOrder = inputs.size() == 1 && passedInputs.size() == 1 && inputs.getFirst().hasFileOrder;
    hasFewLocalRows = !inputs.isEmpty() && inputs.stream().allMatch(input -> input.hasFewLocalRows);
  }

  static String joinNames(Collection<Column> columns) {
    return columns.stream().map(Column::sql).collect(Collectors.joining(", "));
  }

  String getName() {
    return name.sql();
  }

  @CanIgnoreReturnValue
  QueryBlock addItem(Item item) {
    items.add(item);
    textListener.accept(this, item.sql());
    ownColumns.addAll(item.outputs());
    return useColumns(item.inputs());
  }

  /** Adds {@code text} after the FROM clause. */
  @CanIgnoreReturnValue
  QueryBlock addClause(String text, Collection<Column> columns) {
    clauses += " " + text;
    textListener.accept(this, text);
    return useColumns(columns);
  }

  /**
   * Keeps one row per value of {@code keys}, and passes {@code columns} on even if none is read.
   */
  @CanIgnoreReturnValue
  QueryBlock setDistinct(Set<Column> keys, Set<Column> columns) {
    distinctKeys = keys;
    distinctColumns = columns;
    return useColumns(columns);
  }

  @CanIgnoreReturnValue
  QueryBlock omitStar() {
    allowsStar = false;
    return this;
  }

  /** Returns whether the rows may have an order that later blocks retain. */
  boolean isOrdered() {
    return isOrdered;
  }

  @CanIgnoreReturnValue
  QueryBlock markOrdered() {
    isOrdered = true;
    return this;
  }

  /** Returns whether Spark has the rows in the order of the files of a path. */
  boolean hasFileOrder() {
    return hasFileOrder && !isOrdered;
  }

  void markFileOrder() {
    hasFileOrder = true;
  }

  /** Returns whether all rows derive from constants that fit in a batch. */
  boolean hasFewLocalRows() {
    return hasFewLocalRows;
  }

  @CanIgnoreReturnValue
  QueryBlock setFewLocalRows(boolean value) {
    hasFewLocalRows = value;
    return this;
  }

  /** Lets a table replace the inputs, unless a later block reads a column that it lacks. */
  void setSavedRows(String tableSource, Map<Column, String> columnNames) {
    savedSource = tableSource;
    savedNames = columnNames;
  }

  /** Refuses a later block that reads a column which the table of {@link #setSavedRows} lacks. */
  QueryBlock requireSavedRows() {
    requiresSavedRows = true;
    return this;
  }

  /** Makes the inputs provide {@code columns}. */
  @CanIgnoreReturnValue
  QueryBlock useColumns(Collection<Column> columns) {
    usedColumns.addAll(columns);
    return this;
  }

  boolean hasGroupingSets() {
    return clauses.matches("(?s) GROUP BY (ROLLUP|CUBE|GROUPING SETS) .*");
  }

  boolean usesColumns(Collection<Column> columns) {
    return usedColumns.containsAll(columns);
  }

  /** {@link #formatQuery} passes {@code check} a description of the input's columns and caches. */
  void addInputCheck(Consumer<String> check) {
    inputChecks.add(check);
  }

  /** Counts the caches whose rows reach this block without a join or aggregation. */
  private int countSavedSources() {
    return savedNames.isEmpty()
        ? listRowSources().stream().mapToInt(QueryBlock::countSavedSources).sum()
        : 1;
  }

  /** Returns the DataFrames whose caches, present or former, provide the rows of this block. */
  Set<Long> collectCachedPlanIds() {
    return cachedPlanId >= 0
        ? Set.of(cachedPlanId)
        : savedNames.isEmpty()
            ? listRowSources().stream()
                .flatMap(input -> input.collectCachedPlanIds().stream())
                .collect(Collectors.toSet())
            : Set.of();
  }

  /**
   * {@link #formatQuery} runs {@code listener} if a seeded draw reads the rows of this block, which
   * is the cache of {@code planId}.
   */
  void setDrawListener(long planId, Runnable listener) {
    cachedPlanId = planId;
    drawListener = listener;
  }

  private void notifyDrawListeners() {
    drawListener.run();
    if (savedNames.isEmpty()) {
      listRowSources().forEach(QueryBlock::notifyDrawListeners);
    }
  }

  private List<QueryBlock> listRowSources() {
    return passedInputs.size() > 1
        ? List.of()
        : inputs.stream().filter(input -> !input.clauses.startsWith(" GROUP BY ")).toList();
  }

  /** Prevents {@link #findHost} from adding columns to the input of this block. */
  void fixInput() {
    hasFixedInput = true;
  }

  /**
   * Returns the earliest block, from this one down through projections, that can compute an item
   * over {@code columns}. So a chain of projections is only as deep as its dependencies.
   */
  Optional<QueryBlock> findHost(Set<Column> columns) {
    QueryBlock host = null;
    for (QueryBlock block = this;
        block.kind != Kind.CLOSED && Collections.disjoint(block.ownColumns, columns);
        block = block.inputs.getFirst()) {
      host = block;
      if (block.kind != Kind.PROJECTION || block.hasFixedInput) {
        break;
      }
    }
    return Optional.ofNullable(host);
  }

  /** Returns the columns that this tree reads, which include those of enclosing queries. */
  Set<Column> collectUsedColumns() {
    return collectColumns(block -> block.usedColumns);
  }

  private Set<Column> collectColumns(Function<QueryBlock, Set<Column>> getter) {
    Set<Column> columns = new HashSet<>();
    for (var blocks = new ArrayDeque<>(List.of(this));
        !blocks.isEmpty();
        blocks.addAll(blocks.remove().inputs)) {
      columns.addAll(getter.apply(blocks.element()));
    }
    return columns;
  }

  /**
   * Returns a query that selects {@code selectList}, which reads {@code columns}, from this block.
   */
  String formatQuery(String selectList, Collection<Column> columns) {
    return formatQuery(selectList, columns, /* checksInputs= */ true);
  }

  /** Like {@link #formatQuery}, for a query that is only described. */
  String formatUncheckedQuery(String selectList, Collection<Column> columns) {
    return formatQuery(selectList, columns, /* checksInputs= */ false);
  }

  private String formatQuery(String selectList, Collection<Column> columns, boolean checksInputs) {
    List<String> definitions = new ArrayList<>();
    var _ = addDefinitions(new HashSet<>(columns), definitions, checksInputs);
    return "WITH "
        + String.join(",\n", definitions)
        + "\nSELECT "
        + selectList
        + " FROM "
        + getName();
  }

  private String formatQuantifier(List<Column> outputs) {
    if (distinctKeys.isEmpty()) {
      return "";
    }
    return distinctKeys.containsAll(outputs)
        ? "DISTINCT "
        : "DISTINCT ON (" + joinNames(distinctKeys) + ") ";
  }

  /** Returns the outputs: the block's items, and those of {@code required} that it can pass on. */
  private List<Column> addDefinitions(
      Set<Column> required, List<String> definitions, boolean checksInputs) {
    if (!savedNames.isEmpty()
        && savedNames
            .keySet()
            .containsAll(Sets.intersection(required, collectColumns(block -> block.ownColumns)))) {
      String selectList =
          savedNames.entrySet().stream()
              .map(saved -> saved.getValue() + " AS " + saved.getKey().sql())
              .collect(Collectors.joining(", "));
      definitions.add("%s AS (SELECT %s FROM %s)".formatted(getName(), selectList, savedSource));
      return List.copyOf(savedNames.keySet());
    } else if (requiresSavedRows) {
      throw Refusals.createUnsupported(
          "After observe and cache, a filter or sort by a column that the observed DataFrame lacks");
    }
    if (checksInputs && !inputChecks.isEmpty()) {
      listRowSources().forEach(QueryBlock::notifyDrawListeners);
    }
    Set<Column> requiredOfInputs = new HashSet<>(usedColumns);
    required.stream().filter(column -> !ownColumns.contains(column)).forEach(requiredOfInputs::add);
    List<Column> outputs = new ArrayList<>();
    List<Column> omitted = new ArrayList<>();
    List<Column> inputColumns = new ArrayList<>();
    for (QueryBlock input : inputs) {
      List<Column> inputOutputs = input.addDefinitions(requiredOfInputs, definitions, checksInputs);
      inputColumns.addAll(inputOutputs);
      if (passedInputs.contains(input)) {
        inputOutputs.forEach(column ->
            (required.contains(column) || distinctColumns.contains(column) ? outputs : omitted)
                .add(column));
      }
    }
    if (checksInputs) {
      inputChecks.forEach(check ->
          check.accept(Translation.cleanMessage(joinNames(inputColumns)) + countSavedSources()));
    }
    List<String> selectList = new ArrayList<>();
    // A star keeps the text of a long chain of wide projections linear.
    if (allowsStar
        && inputs.size() == 1
        && source.equals(inputs.getFirst().getName())
        && outputs.size() > omitted.size() + 2) {
      selectList.add(omitted.isEmpty() ? "*" : "* EXCEPT (" + joinNames(omitted) + ")");
    } else {
      outputs.forEach(column -> selectList.add(column.sql()));
    }
    items.forEach(item -> selectList.add(item.formatSql()));
    outputs.addAll(ownColumns);
    if (outputs.isEmpty()) {
      selectList.add("1 AS " + getName());
      outputs.add(name);
    }
    definitions.add(
        "%s AS (SELECT %s%s%s%s)"
            .formatted(
                getName(),
                formatQuantifier(outputs),
                String.join(", ", selectList),
                source.isEmpty() ? "" : " FROM " + source,
                clauses));
    return outputs;
  }
}
