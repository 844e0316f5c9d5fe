package dev.waybill.connect.relation;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.spark.connect.proto.Expression;
import org.jspecify.annotations.Nullable;

/** Rebuilds structs with other fields. A NULL struct stays NULL. */
record StructEditor(ExpressionTranslator expressions) {
  List<Field> describeFields(Term struct) {
    return getFields(
        expressions.translation().describeTerm(expressions.scope(), struct).getFirst().type(),
        struct.label());
  }

  /** Translates a chain of {@code withField} and {@code dropFields} to one constructor. */
  Term translateUpdate(Expression.UpdateFields last) {
    Deque<Expression.UpdateFields> updates = new ArrayDeque<>(List.of(last));
    while (updates.getFirst().getStructExpression().hasUpdateFields()) {
      updates.addFirst(updates.getFirst().getStructExpression().getUpdateFields());
    }
    Term struct = expressions.translateTerm(updates.getFirst().getStructExpression());
    var root =
        new Node(
            "",
            struct.formatOperand(Term.Precedence.PRIMARY),
            new StructType(describeFields(struct)));
    List<Term> operands = new ArrayList<>(List.of(struct));
    Map<String, String> labelsByField = new LinkedHashMap<>();
    for (Expression.UpdateFields update : updates) {
      List<String> path = SqlText.splitName(update.getFieldName());
      Node parent = root;
      for (String name : path.subList(0, path.size() - 1)) {
        parent = parent.getChild(name);
      }
      if (update.hasValueExpression()) {
        Term value = expressions.translateTerm(update.getValueExpression());
        operands.add(value);
        parent.setChild(
            new Node(
                path.getLast(),
                value.formatOperand(Term.Precedence.PRIMARY),
                () ->
                    expressions
                        .translation()
                        .describeTerm(expressions.scope(), value)
                        .getFirst()
                        .type()));
        labelsByField.put(Syntax.foldCase(path.getFirst()), "WithField(" + value.label() + ")");
      } else {
        parent.getChildren().removeIf(child -> child.name.equalsIgnoreCase(path.getLast()));
        labelsByField.put(Syntax.foldCase(path.getFirst()), "dropfield()");
      }
    }
    return Term.compose(
        root.formatSql(),
        "update_fields(%s, %s)"
            .formatted(struct.label(), String.join(", ", labelsByField.values())),
        operands);
  }

  /**
   * Returns {@code sql} with the struct fields of {@code target}, matched by name at any depth. A
   * missing field is NULL. Other values keep their type.
   */
  static String alignFields(Translation translation, String sql, Type source, Type target) {
    if (source.equals(target)) {
      return sql;
    } else if (source instanceof StructType from && target instanceof StructType to) {
      List<String> values =
          Lists.map(
              to.fields(),
              field -> {
                int index = from.findField(field.name());
                return index < 0
                    ? SqlText.formatCast("NULL", field.type())
                    : alignFields(
                        translation,
                        formatField(sql, field),
                        from.fields().get(index).type(),
                        field.type());
              });
      return formatNullable(sql, Lists.map(to.fields(), Field::name), values);
    } else if (source.isNested() && source.kind() == target.kind()) {
      String variable = translation.createColumn("x").sql();
      String value =
          alignFields(
              translation,
              variable,
              source.getChildTypes().getLast(),
              target.getChildTypes().getLast());
      return value.equals(variable)
          ? sql
          : (source instanceof MapType
                  ? "transform_values(%s, (k, %s) -> %s)"
                  : "transform(%s, %s -> %s)")
              .formatted(sql, variable, value);
    }
    return sql;
  }

  /** Returns {@code left} with the struct fields that only {@code right} has. */
  static Type mergeFields(Type left, Type right, boolean allowsMissing) {
    if (left instanceof ListType first && right instanceof ListType second) {
      return new ListType(mergeFields(first.elementType(), second.elementType(), allowsMissing));
    } else if (!(left instanceof StructType first && right instanceof StructType second)) {
      return left.equals(Type.VOID) ? right : left;
    } else {
      List<Field> fields = new ArrayList<>(first.fields());
      for (Field field : second.fields()) {
        int index = first.findField(field.name());
        if (index < 0) {
          fields.add(field);
        } else {
          fields.set(
              index,
              new Field(
                  fields.get(index).name(),
                  mergeFields(fields.get(index).type(), field.type(), allowsMissing)));
        }
      }
      if (!allowsMissing
          && fields.size() > Math.min(first.fields().size(), second.fields().size())) {
        throw Refusals.createInvalid(
            "FIELD_NOT_FOUND",
            "%s and %s have different fields"
                .formatted(DataTypes.formatType(left), DataTypes.formatType(right)));
      }
      return new StructType(fields);
    }
  }

  private static String formatNullable(String struct, List<String> names, List<String> values) {
    return "%s(%s, %s)"
        .formatted(
            NullabilityTracker.UNLESS_NULL_NAME, struct, SqlText.formatStruct(names, values));
  }

  /** The field is only read where its struct is not NULL. */
  private static String formatField(String struct, Field field) {
    return SqlText.declareNullability(struct, "!") + "." + SqlText.quoteName(field.name());
  }

  private static List<Field> getFields(Type type, String label) {
    if (!(type instanceof StructType struct)) {
      throw Refusals.createInvalid(
          "DATATYPE_MISMATCH.UNEXPECTED_INPUT_TYPE",
          "Expected a struct, but %s has the type %s".formatted(label, DataTypes.formatType(type)));
    }
    return struct.fields();
  }

  /** A value, which is divided into its fields when one of them is edited. */
  private static final class Node {
    final String name;
    private final String sql;
    private final Supplier<Type> type;
    private @Nullable List<Node> children;

    Node(String name, String sql, Type type) {
      this(name, sql, () -> type);
    }

    Node(String name, String sql, Supplier<Type> type) {
      this.name = name;
      this.sql = sql;
      this.type = type;
    }

    List<Node> getChildren() {
      if (children == null) {
        children =
            new ArrayList<>(
                Lists.map(
                    getFields(type.get(), name),
                    field -> new Node(field.name(), formatField(sql, field), field.type())));
      }
      return children;
    }

    Node getChild(String childName) {
      return getChildren().stream()
          .filter(child -> child.name.equalsIgnoreCase(childName))
          .findFirst()
          .orElseThrow(() ->
              Refusals.createInvalid("FIELD_NOT_FOUND", "The struct has no field " + childName));
    }

    void setChild(Node newChild) {
      getChildren()
          .replaceAll(child -> child.name.equalsIgnoreCase(newChild.name) ? newChild : child);
      if (!getChildren().contains(newChild)) {
        getChildren().add(newChild);
      }
    }

    String formatSql() {
      return children == null
          ? sql
          : formatNullable(
              sql, Lists.map(children, child -> child.name), Lists.map(children, Node::formatSql));
    }
  }
}
