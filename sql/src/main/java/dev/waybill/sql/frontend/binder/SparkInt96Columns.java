package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.FieldPaths;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads INT96 values as instants, as Spark does whichever program wrote them. */
final class SparkInt96Columns {
  private SparkInt96Columns() {}

  /** {@code relation} is a scan of all columns of {@code table}. */
  static Relation convertColumns(Relation relation, TableSnapshot table) {
    Set<String> paths = table.findInt96Paths();
    if (paths.isEmpty()) {
      return relation;
    }
    var scan = (Scan) relation.plan();
    List<Column> outputs = new ArrayList<>(scan.outputs());
    List<NamedColumn> columns = new ArrayList<>(relation.columns());
    for (int index = 0; index < table.getFields().size(); index++) {
      Field field = table.getFields().get(index);
      outputs.set(
          index,
          new Column(outputs.get(index).id(), convertType(field.type(), field.name(), paths)));
      columns.set(index, NamedColumn.of(field.name(), outputs.get(index)));
    }
    return new Relation(
        scan.withColumns(scan.columnNames(), outputs), columns, relation.ordering());
  }

  private static Type convertType(Type type, String path, Set<String> paths) {
    if (type instanceof StructType(List<Field> fields)) {
      return new StructType(
          Lists.map(
              fields,
              field ->
                  new Field(
                      field.name(),
                      convertType(
                          field.type(), FieldPaths.appendField(path, field.name()), paths))));
    } else if (type.isNested()) {
      Type element =
          convertType(ListType.getElementType(type), FieldPaths.appendElement(path), paths);
      return type instanceof MapType
          ? new MapType(element.getChildTypes().getFirst(), element.getChildTypes().getLast())
          : new ListType(element);
    }
    return paths.contains(path) ? Type.TIMESTAMPTZ : type;
  }
}
