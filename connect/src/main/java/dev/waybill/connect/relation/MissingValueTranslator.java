package dev.waybill.connect.relation;

import com.google.common.collect.Streams;
import dev.waybill.common.type.Type;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.NADrop;
import org.apache.spark.connect.proto.NAFill;
import org.apache.spark.connect.proto.NAReplace;

/** Translates {@code fillna}, {@code dropna} and {@code replace}. NaN counts as missing. */
record MissingValueTranslator(Translation translation) {
  /**
   * One value applies to the columns of its kind. Each of several values applies to its own column.
   */
  Frame translateFill(NAFill fill) {
    Frame input = translation.translateRelation(fill.getInput());
    List<Constant> values = Lists.map(fill.getValuesList(), Constant::decodeLiteral);
    List<Integer> targetIds = findTargetIds(input, fill.getColsList());
    return mapColumns(
        input,
        (column, type) -> {
          int index = targetIds.indexOf(Objects.requireNonNull(column.attribute()).id());
          if (index < 0 || (values.size() == 1 && !haveSameKind(values.getFirst().type(), type))) {
            return column;
          }
          String value =
              SqlText.formatCast(values.get(values.size() == 1 ? 0 : index).formatSql(), type);
          return Term.compose(
              "coalesce(%s, %s)".formatted(formatWithoutNan(column, type), value),
              column.name(),
              List.of(column));
        });
  }

  Frame translateDrop(NADrop drop) {
    Frame input = translation.translateRelation(drop.getInput());
    ExpressionTranslator expressions = translation.createTranslator(input);
    List<Term> columns =
        drop.getColsCount() == 0
            ? input.getTerms()
            : Lists.map(
                drop.getColsList(), name -> expressions.resolveName(SqlText.splitName(name)));
    var _ = translation.describeAttributes(input);
    List<String> tests =
        Lists.map(
            columns,
            column ->
                formatWithoutNan(
                        column,
                        translation.describeTerm(expressions.scope(), column).getFirst().type())
                    + " IS NOT NULL");
    int minimum = drop.hasMinNonNulls() ? drop.getMinNonNulls() : tests.size();
    String condition;
    if (minimum <= 0 || minimum > tests.size()) {
      condition = String.valueOf(minimum <= 0);
    } else if (minimum == 1 || minimum == tests.size()) {
      condition = String.join(minimum == 1 ? " OR " : " AND ", tests);
    } else {
      condition =
          String.join(" + ", Lists.map(tests, test -> "if(" + test + ", 1, 0)")) + " >= " + minimum;
    }
    return translation.filterRows(input, Term.compose(condition, "", columns));
  }

  Frame translateReplace(NAReplace replace) {
    Frame input = translation.translateRelation(replace.getInput());
    List<Integer> targetIds = findTargetIds(input, replace.getColsList());
    return mapColumns(
        input,
        (column, type) -> {
          if (replace.getReplacementsCount() == 0
              || !targetIds.contains(Objects.requireNonNull(column.attribute()).id())
              || !haveSameKind(
                  Constant.decodeLiteral(replace.getReplacements(0).getOldValue()).type(), type)) {
            return column;
          }
          String branches =
              replace.getReplacementsList().stream()
                  .map(pair ->
                      " WHEN %s THEN %s"
                          .formatted(
                              Constant.decodeLiteral(pair.getOldValue()).formatSql(),
                              SqlText.formatCast(
                                  Constant.decodeLiteral(pair.getNewValue()).formatSql(), type)))
                  .collect(Collectors.joining());
          return Term.compose(
              "CASE " + column.sql() + branches + " ELSE " + column.sql() + " END",
              column.name(),
              List.of(column));
        });
  }

  private Frame mapColumns(Frame input, BiFunction<Term, Type, Term> mapper) {
    return translation.projectTerms(
        input,
        Streams.zip(
                input.getTerms().stream(), translation.describeAttributes(input).stream(), mapper)
            .toList());
  }

  /**
   * Returns the id of each named attribute, or -1 for a field. Without names, it returns all ids.
   */
  private List<Integer> findTargetIds(Frame input, List<String> names) {
    ExpressionTranslator expressions = translation.createTranslator(input);
    return names.isEmpty() || names.equals(List.of("*"))
        ? Lists.map(input.attributes(), Attribute::id)
        : Lists.map(
            names,
            name ->
                expressions.resolveName(SqlText.splitName(name)).attribute()
                        instanceof Attribute attribute
                    ? attribute.id()
                    : -1);
  }

  private static boolean haveSameKind(Type value, Type column) {
    return value.isNumeric()
        ? column.isNumeric() && !column.equals(Type.VOID)
        : value.equals(column);
  }

  private static String formatWithoutNan(Term column, Type type) {
    return type.isFloatingPoint()
        ? "nanvl(%s, %s)".formatted(column.sql(), SqlText.formatCast("NULL", type))
        : column.sql();
  }
}
