package dev.waybill.connect.relation;

import com.google.common.primitives.Ints;
import dev.waybill.connect.type.Constant;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.Expression;

/** Translates aggregations and pivots. */
record AggregateTranslator(Translation translation) {
  Frame translateAggregate(Aggregate aggregate) {
    Frame input = translation.translateRelation(aggregate.getInput());
    ExpressionTranslator expressions = translation.createTranslator(input);
    List<SelectItem> keys =
        aggregate.getGroupingExpressionsList().stream()
            .flatMap(key -> expressions.translateOutputs(key).stream())
            .toList();
    String positions =
        IntStream.rangeClosed(1, keys.size())
            .mapToObj(position -> formatPosition(keys, position))
            .collect(Collectors.joining(", "));
    if (aggregate.getGroupType() == Aggregate.GroupType.GROUP_TYPE_PIVOT) {
      Term pivot = expressions.translateTerm(aggregate.getPivot().getCol());
      List<Constant> values =
          aggregate.getPivot().getValuesCount() > 0
              ? Lists.map(aggregate.getPivot().getValuesList(), Constant::decodeLiteral)
              : fetchPivotValues(input, pivot);
      return pivotRows(
          input,
          keys,
          pivot,
          values,
          expressions.translateItems(aggregate.getAggregateExpressionsList()));
    }
    String grouping =
        switch (aggregate.getGroupType()) {
          case GROUP_TYPE_ROLLUP -> "ROLLUP (" + positions + ")";
          case GROUP_TYPE_CUBE -> "CUBE (" + positions + ")";
          case GROUP_TYPE_GROUPING_SETS ->
              aggregate.getGroupingSetsList().stream()
                  .map(set ->
                      formatGroupingSet(expressions.translateTerms(set.getGroupingSetList()), keys))
                  .collect(Collectors.joining(", ", "GROUPING SETS (", ")"));
          default ->
              keys.stream().anyMatch(key -> key.term().sql().startsWith("session_window("))
                  ? Term.joinSql(Lists.map(keys, SelectItem::term))
                  : positions;
        };
    var aggregation = new Aggregation(input);
    boolean hasGroupingSets = aggregate.getGroupType() != Aggregate.GroupType.GROUP_TYPE_GROUPBY;
    keys.forEach(key -> aggregation.addItem(key, hasGroupingSets));
    aggregation.addExpressions(aggregate.getAggregateExpressionsList());
    return aggregation.createFrame(keys.isEmpty() ? "" : grouping);
  }

  Frame aggregateAllRows(Frame input, List<Expression> expressions) {
    var aggregation = new Aggregation(input);
    aggregation.addExpressions(expressions);
    return aggregation.createFrame("");
  }

  Frame aggregateTerms(Frame input, List<Term> terms) {
    var aggregation = new Aggregation(input);
    terms.forEach(term -> aggregation.addItem(SelectItem.of(term), false));
    return aggregation.createFrame("");
  }

  /** Returns the distinct values in ascending order, by a query of its own as in Spark. */
  List<Constant> fetchPivotValues(Frame input, Term pivot) {
    String query =
        input.block().formatQuery("DISTINCT " + pivot.sql(), pivot.columns())
            + " ORDER BY 1 LIMIT "
            + (SqlLimits.MAX_PIVOT_COLUMN_COUNT + 1);
    List<Constant> values = Lists.map(translation.getRunner().fetchRows(query), List::getFirst);
    SqlLimits.checkLimit(
        "number of values of the pivot column " + pivot.name(),
        values.size(),
        SqlLimits.MAX_PIVOT_COLUMN_COUNT);
    return values;
  }

  /**
   * Without keys, PIVOT groups by the columns that it does not read, so its input has no others.
   */
  Frame pivotRows(
      Frame input,
      List<SelectItem> keys,
      Term pivot,
      List<Constant> values,
      List<SelectItem> measures) {
    var aggregation = new Aggregation(input);
    keys.forEach(key -> aggregation.addItem(key, false));
    if (values.isEmpty()) {
      return aggregation.createFrame(
          QueryBlock.joinNames(Lists.map(aggregation.outputs, Attribute::column)));
    }
    List<Attribute> outputs =
        new ArrayList<>(
            Lists.map(
                aggregation.outputs, key -> key.withColumn(translation.createColumn(key.name()))));
    Column pivotColumn = translation.createColumn(pivot.name());
    QueryBlock source = aggregation.block.addItem(QueryBlock.Item.of(pivot, pivotColumn));
    Term.collectColumns(Lists.map(measures, SelectItem::term)).stream()
        .sorted(Comparator.comparing(Column::sql))
        .forEach(column ->
            source.addItem(new QueryBlock.Item(column.sql(), List.of(column), Set.of(column))));
    for (Constant value : values) {
      String name = value.castToString(translation.getOptions());
      measures.forEach(measure ->
          outputs.add(
              translation.createAttribute(
                  measures.size() == 1 ? name : name + "_" + measure.getOnlyName())));
    }
    String table =
        "%s PIVOT (%s FOR %s IN (%s)%s)"
            .formatted(
                source.getName(),
                String.join(
                    ", ",
                    Lists.map(
                        measures,
                        measure ->
                            measure.term().sql() + " AS " + translation.createColumn("m").sql())),
                pivotColumn.sql(),
                String.join(
                    ", ",
                    Lists.map(
                        values,
                        value -> value.formatSql() + " AS " + translation.createColumn("v").sql())),
                keys.isEmpty()
                    ? ""
                    : " GROUP BY "
                        + QueryBlock.joinNames(Lists.map(aggregation.outputs, Attribute::column)));
    return Frame.create(
        translation.createSourceBlock(
            table, Lists.map(outputs, Attribute::column), List.of(source)),
        outputs,
        List.of(input));
  }

  /** Spark reads an integer literal among the keys as the position of a key. */
  private static String formatPosition(List<SelectItem> keys, int position) {
    SelectItem key = keys.get(position - 1);
    Integer literal = key.aliases().isEmpty() ? Ints.tryParse(key.term().sql()) : null;
    return String.valueOf(
        literal != null && literal >= 1 && literal <= keys.size() ? literal : position);
  }

  private static String formatGroupingSet(List<Term> set, List<SelectItem> keys) {
    List<String> keyTexts = Lists.map(keys, key -> key.term().sql());
    return set.stream()
        .map(term ->
            keyTexts.contains(term.sql())
                ? String.valueOf(keyTexts.indexOf(term.sql()) + 1)
                : term.sql())
        .collect(Collectors.joining(", ", "(", ")"));
  }

  /**
   * The select list of an aggregating block. Its keys come first, and GROUP BY names their
   * positions.
   */
  private final class Aggregation {
    final QueryBlock block;
    final List<Attribute> outputs = new ArrayList<>();
    private final Frame input;
    private final List<Attribute> aliases = new ArrayList<>();

    Aggregation(Frame input) {
      this.input = input;
      block =
          translation.createBlock(
              QueryBlock.Kind.CLOSED, input.block().getName(), List.of(input.block()), List.of());
    }

    void addExpressions(List<Expression> expressions) {
      for (Expression expression : expressions) {
        Scope scope = translation.createScope(input).withAliases(List.copyOf(aliases));
        new ExpressionTranslator(translation, scope)
            .translateOutputs(expression)
            .forEach(item -> addItem(item, false));
      }
    }

    /** A key of grouping sets is another attribute than its input, because it can be NULL. */
    void addItem(SelectItem item, boolean isGroupingSetKey) {
      Term term = item.term();
      Attribute source = term.attribute();
      List<Attribute> attributes =
          source != null && item.aliases().isEmpty()
              ? List.of(
                  (isGroupingSetKey
                          ? translation
                              .createAlias(source, source.name())
                              .withQualifier(source.qualifier())
                          : source)
                      .withColumn(translation.createColumn(source.name())))
              : item.createAttributes(translation, translation.createScope(input));
      block.addItem(
          new QueryBlock.Item(
              term.sql(), Lists.map(attributes, Attribute::column), term.columns()));
      outputs.addAll(attributes);
      if (isGroupingSetKey && item.aliases().isEmpty()) {
        translation.getExpandedAttributeIds().addAll(Lists.map(attributes, Attribute::id));
      }
      aliases.addAll(item.aliases().isEmpty() ? List.of() : attributes);
    }

    Frame createFrame(String grouping) {
      block.addClause("GROUP BY " + (grouping.isEmpty() ? "()" : grouping), List.of());
      return Frame.create(block, outputs, List.of(input)).withRole(Frame.Role.AGGREGATION);
    }
  }
}
