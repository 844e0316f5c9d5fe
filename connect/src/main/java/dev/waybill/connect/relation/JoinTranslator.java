package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.common.collect.Streams;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Join;
import org.apache.spark.connect.proto.LateralJoin;

/** Translates joins. */
record JoinTranslator(Translation translation) {
  Frame translateJoin(Join join) {
    Frame left = translation.translateRelation(join.getLeft());
    Frame right = translation.translateRelation(join.getRight());
    FrameSorter sorter = translation.getSorter();
    Join.JoinType type = join.getJoinType();
    if (type == Join.JoinType.JOIN_TYPE_FULL_OUTER || !sorter.retainsOrder(left, right)) {
      return joinInputs(join, left, right);
    }
    // Spark probes with the rows of the left or preserved input.
    FrameSorter.NumberedRows leftRows = sorter.numberRows(left);
    FrameSorter.NumberedRows rightRows = sorter.numberRows(right);
    List<FrameSorter.Key> keys =
        hasRightColumns(type)
            ? List.of(leftRows.getKey(), rightRows.getKey())
            : List.of(leftRows.getKey());
    return sorter.sortRows(
        joinInputs(join, leftRows.frame(), rightRows.frame()),
        type == Join.JoinType.JOIN_TYPE_RIGHT_OUTER ? keys.reversed() : keys);
  }

  private Frame joinInputs(Join join, Frame left, Frame right) {
    if (join.getUsingColumnsCount() > 0) {
      return joinByNames(left, right, join.getJoinType(), join.getUsingColumnsList());
    }
    return joinFrames(
        left, right, join.getJoinType(), translateCondition(left, right, join.getJoinCondition()));
  }

  Frame translateLateralJoin(LateralJoin join) {
    Frame left = translation.translateRelation(join.getLeft());
    Frame subquery = translation.translateNested(join.getRight(), translation.createScope(left));
    List<Attribute> attributes =
        Lists.map(
            subquery.attributes(),
            attribute -> attribute.withColumn(translation.createColumn(attribute.name())));
    List<Column> columns = Lists.map(attributes, Attribute::column);
    var right = Frame.create(subquery.block(), attributes, List.of(subquery));
    Term condition = translateCondition(left, right, join.getJoinCondition());
    String source =
        "%s %s JOIN LATERAL (%s) AS t(%s) ON %s"
            .formatted(
                left.block().getName(),
                formatKind(join.getJoinType()),
                subquery.formatQuery(),
                QueryBlock.joinNames(columns),
                condition.sql());
    QueryBlock block =
        translation.createBlock(
            QueryBlock.Kind.CLOSED, source, List.of(left.block()), List.of(left.block()));
    block.useColumns(subquery.block().collectUsedColumns()).useColumns(condition.columns());
    columns.forEach(
        column -> block.addItem(new QueryBlock.Item(column.sql(), List.of(column), Set.of())));
    return Frame.create(block, concatenate(left.attributes(), attributes), List.of(left, right))
        .withHidden(left.hidden());
  }

  private Term translateCondition(Frame left, Frame right, Expression condition) {
    return condition.getExprTypeCase() == Expression.ExprTypeCase.EXPRTYPE_NOT_SET
        ? Term.compose("true", "", List.of())
        : translation.createTranslator(left, right).translateTerm(condition);
  }

  private Frame joinFrames(Frame left, Frame right, Join.JoinType type, Term condition) {
    boolean hasRightColumns = hasRightColumns(type);
    List<QueryBlock> inputs = List.of(left.block(), right.block());
    String source =
        "%s %s JOIN %s ON %s"
            .formatted(
                left.block().getName(), formatKind(type), right.block().getName(), condition.sql());
    QueryBlock block =
        translation.createBlock(
            QueryBlock.Kind.EXTENSIBLE,
            source,
            inputs,
            hasRightColumns ? inputs : List.of(left.block()));
    Function<Function<Frame, List<Attribute>>, List<Attribute>> combiner =
        getter ->
            concatenate(getter.apply(left), hasRightColumns ? getter.apply(right) : List.of());
    return Frame.create(
            block.useColumns(condition.columns()),
            combiner.apply(Frame::attributes),
            List.of(left, right))
        .withHidden(combiner.apply(Frame::hidden));
  }

  /**
   * The keys come first, once each. Those that they replace stay available as hidden attributes.
   */
  private Frame joinByNames(Frame left, Frame right, Join.JoinType type, List<String> names) {
    List<Attribute> leftKeys = Lists.map(names, name -> findKey(left, name, "left"));
    List<Attribute> rightKeys = Lists.map(names, name -> findKey(right, name, "right"));
    List<Term> equalities =
        Streams.zip(
                leftKeys.stream(),
                rightKeys.stream(),
                (first, second) -> combineKeys("%s = %s", first, second))
            .toList();
    Frame joined =
        joinFrames(
            left,
            right,
            type,
            Term.compose(String.join(" AND ", Lists.map(equalities, Term::sql)), "", equalities));
    Map<Integer, Attribute> joinedById =
        joined.attributes().stream()
            .collect(Collectors.toMap(Attribute::id, attribute -> attribute, (first, _) -> first));
    UnaryOperator<List<Attribute>> selectJoined =
        keys -> keys.stream().flatMap(key -> Stream.ofNullable(joinedById.get(key.id()))).toList();
    var projection = new Projection(translation, joined);
    List<Attribute> keys =
        switch (type) {
          case JOIN_TYPE_RIGHT_OUTER -> rightKeys;
          case JOIN_TYPE_FULL_OUTER ->
              Streams.zip(
                      leftKeys.stream(),
                      rightKeys.stream(),
                      (first, second) ->
                          projection.addTerm(combineKeys("coalesce(%s, %s)", first, second)))
                  .toList();
          default -> leftKeys;
        };
    List<Attribute> inputKeys = selectJoined.apply(concatenate(leftKeys, rightKeys));
    List<Attribute> others =
        Lists.filter(
            joined.attributes(),
            attribute -> inputKeys.stream().noneMatch(key -> key.id() == attribute.id()));
    return projection
        .createFrame(concatenate(keys, others))
        .withHidden(
            concatenate(Lists.filter(inputKeys, key -> !keys.contains(key)), joined.hidden()));
  }

  private static Term combineKeys(String template, Attribute left, Attribute right) {
    return Term.compose(
        template.formatted(left.column().sql(), right.column().sql()),
        left.name(),
        List.of(Term.ofAttribute(left), Term.ofAttribute(right)));
  }

  private static Attribute findKey(Frame input, String name, String side) {
    return input.attributes().stream()
        .filter(attribute -> attribute.hasName(name))
        .findFirst()
        .orElseThrow(() ->
            Refusals.createInvalid(
                "UNRESOLVED_USING_COLUMN_FOR_JOIN",
                "The %s side of the join has no column %s, but %s"
                    .formatted(side, name, input.getNames())));
  }

  private static boolean hasRightColumns(Join.JoinType type) {
    return type != Join.JoinType.JOIN_TYPE_LEFT_SEMI && type != Join.JoinType.JOIN_TYPE_LEFT_ANTI;
  }

  private static String formatKind(Join.JoinType type) {
    return switch (type) {
      case JOIN_TYPE_INNER, JOIN_TYPE_CROSS, JOIN_TYPE_UNSPECIFIED -> "INNER";
      case JOIN_TYPE_FULL_OUTER -> "FULL";
      case JOIN_TYPE_LEFT_OUTER -> "LEFT";
      case JOIN_TYPE_RIGHT_OUTER -> "RIGHT";
      case JOIN_TYPE_LEFT_ANTI -> "LEFT ANTI";
      case JOIN_TYPE_LEFT_SEMI -> "LEFT SEMI";
      case UNRECOGNIZED -> throw Refusals.createUnsupported("This join type");
    };
  }
}
