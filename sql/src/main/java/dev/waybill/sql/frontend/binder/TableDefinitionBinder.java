package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.PartitionField.Transform;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.AddColumnsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnDefinitionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommentOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.FormatOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.IdentifierContext;
import dev.waybill.sql.frontend.parser.SqlParser.PartitionFieldContext;
import dev.waybill.sql.frontend.parser.SqlParser.PartitionOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PropertiesOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableOptionContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Translates the columns, partitioning and properties of CREATE TABLE. */
final class TableDefinitionBinder {
  private final BindingState state;
  private final List<Field> fields;
  private final List<PartitionField> partitioning = new ArrayList<>();
  private final List<TableChange.Property> properties = new ArrayList<>();

  private TableDefinitionBinder(BindingState state, List<Field> fields) {
    this.state = state;
    this.fields = new ArrayList<>(fields);
  }

  /** {@code queryFields} are the columns of the statement's query, if it has one. */
  static TableChange.Create bindCreation(
      BindingState state, CreateContext syntax, List<Field> queryFields) {
    var binder = new TableDefinitionBinder(state, queryFields);
    List<String> requiredNames = new ArrayList<>();
    if (syntax.columnDefinitions() != null) {
      for (ColumnDefinitionContext column : syntax.columnDefinitions().columnDefinition()) {
        binder.addColumn(column.identifier(), column.dataType());
        if (column.NOT() != null) {
          requiredNames.add(binder.fields.getLast().name());
        }
      }
    }
    syntax.tableOption().forEach(binder::addOption);
    binder.checkNames(0, syntax);
    boolean isSparkFileTable =
        state.getOptions().language() == DialectOptions.Language.SPARK
            && syntax.tableOption().stream()
                .noneMatch(option ->
                    option instanceof FormatOptionContext format
                        && Syntax.getLowerCaseIdentifier(format.identifier()).equals("iceberg"));
    if (isSparkFileTable) {
      binder.properties.add(
          new TableChange.Property(TableDefinition.SPARK_FILE_TABLE_PROPERTY, "true"));
      // Spark's file tables have their partition columns last, which decides the order of INSERT's
      // values.
      List<String> partitionNames =
          binder.partitioning.stream()
              .filter(field -> field.transform() == Transform.IDENTITY)
              .map(PartitionField::columnName)
              .toList();
      binder.fields.sort(Comparator.comparingInt(field -> partitionNames.indexOf(field.name())));
    }
    return new TableChange.Create(
        new TableDefinition(binder.fields, requiredNames, binder.partitioning, isSparkFileTable),
        binder.properties);
  }

  static TableChange.AddColumns bindAddedColumns(
      BindingState state, AddColumnsContext syntax, TableDefinition table) {
    var binder = new TableDefinitionBinder(state, table.fields());
    for (ColumnDefinitionContext column : syntax.columnDefinitions().columnDefinition()) {
      if (column.NOT() != null) {
        throw createInvalid(
            column, "An added column cannot be NOT NULL, because it is NULL in the existing rows");
      }
      if (syntax.EXISTS() == null
          || table.findColumnIndex(Syntax.getIdentifier(column.identifier())) < 0) {
        binder.addColumn(column.identifier(), column.dataType());
      }
    }
    binder.checkNames(table.fields().size(), syntax);
    return new TableChange.AddColumns(
        binder.fields.subList(table.fields().size(), binder.fields.size()));
  }

  /** Returns the index of the column {@code name}, or throws at {@code position}. */
  static int resolveColumn(TableDefinition table, String name, ParserRuleContext position) {
    int index = table.findColumnIndex(name);
    if (index < 0) {
      throw createInvalid(
          position,
          Suggestions.describeUnknownName(
              "Column", name, table.fields().stream().map(Field::name)));
    }
    return index;
  }

  private void checkNames(int startIndex, ParserRuleContext position) {
    for (Field field : fields.subList(startIndex, fields.size())) {
      if (Stream.of(Scan.FILE_PATH_COLUMN, Scan.ROW_POSITION_COLUMN)
          .anyMatch(field.name()::equalsIgnoreCase)) {
        throw createInvalid(position, "The column name \"%s\" is reserved".formatted(field.name()));
      }
    }
  }

  private void addColumn(IdentifierContext identifier, DataTypeContext type) {
    String name = Syntax.getIdentifier(identifier);
    if (fields.stream().map(Field::name).anyMatch(name::equalsIgnoreCase)) {
      throw createInvalid(identifier, "The table already has a column \"%s\"".formatted(name));
    }
    fields.add(
        new Field(
            name,
            SqlException.attachPosition(
                type, () -> state.getExpressionRules().resolveDataType(type))));
  }

  private void addOption(TableOptionContext option) {
    switch (option) {
      case PartitionOptionContext partitions ->
          partitions.partitionField().forEach(this::addPartitionField);
      case CommentOptionContext comment ->
          properties.add(
              new TableChange.Property(
                  "comment", Syntax.getStringValue(comment.comment().string())));
      case PropertiesOptionContext list ->
          list.tableProperty()
              .forEach(property ->
                  properties.add(
                      new TableChange.Property(
                          Syntax.getIdentifier(property.label()),
                          property.string() == null
                              ? Syntax.foldCase(property.getStop().getText())
                              : Syntax.getStringValue(property.string()))));
      default -> {
        if (!Set.of("iceberg", "parquet").contains(Syntax.foldCase(option.getStop().getText()))) {
          throw createUnsupported(
              option, "Creating a table in the format " + option.getStop().getText());
        }
      }
    }
  }

  private void addPartitionField(PartitionFieldContext syntax) {
    if (syntax.dataType() != null) {
      addColumn(syntax.column, syntax.dataType());
    }
    Field column =
        fields.get(
            resolveColumn(
                new TableDefinition(fields, List.of(), List.of(), false),
                Syntax.getIdentifier(syntax.column),
                syntax.column));
    String name = syntax.transform == null ? "identity" : Syntax.getIdentifier(syntax.transform);
    Transform transform =
        Arrays.stream(Transform.values())
            .filter(
                candidate -> candidate != Transform.VOID && name.matches("(?i)" + candidate + "s?"))
            .findFirst()
            .orElseThrow(() -> createUnsupported(syntax, "The partition transform " + name));
    boolean hasParameter = transform == Transform.BUCKET || transform == Transform.TRUNCATE;
    String parameter = syntax.NUMBER() == null ? "" : syntax.NUMBER().getText();
    if (!parameter.matches(hasParameter ? "[1-9][0-9]{0,8}" : "")) {
      throw createInvalid(
          syntax,
          "The transform %s takes %s column"
              .formatted(name, hasParameter ? "a positive integer and a" : "only a"));
    }
    if (!PartitionKeys.supportsType(transform, column.type())) {
      throw createUnsupported(
          syntax, "Partitioning by the transform %s of type %s".formatted(name, column.type()));
    }
    partitioning.add(
        new PartitionField(
            column.name(), transform, hasParameter ? Integer.parseInt(parameter) : 0));
  }
}
