package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.PartitionField.Transform;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.sql.frontend.parser.FileClauses;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnDefinitionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnDefinitionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommentContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommentOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreatedColumnsContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.IdentifierContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.PartitionFieldContext;
import dev.waybill.sql.frontend.parser.SqlParser.PartitionOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PropertiesOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableOptionContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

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
    FileClauses clauses = FileClauses.of(syntax);
    if (!Set.of("iceberg", "parquet", "orc", "avro", "hive").contains(clauses.format())) {
      throw createUnsupported(
          syntax,
          "Creating a table in the format %s without a LOCATION".formatted(clauses.format()));
    }
    clauses.options().keySet().stream()
        .filter(key -> !key.matches(FileClauses.IS_HIVE_TABLE + "|.*compression|\\w*sep|nullvalue"))
        .findFirst()
        .ifPresent(key -> {
          throw createUnsupported(
              syntax, "The option %s of a table without a LOCATION".formatted(key));
        });
    return bindTable(
        state,
        syntax,
        queryFields,
        state.getOptions().language() == DialectOptions.Language.SPARK
            && !clauses.format().equals("iceberg"));
  }

  static TableDefinition bindExternalTable(BindingState state, CreateContext syntax) {
    return bindTable(state, syntax, List.of(), /* isSparkFileTable= */ true).definition();
  }

  /** Binds the columns that the option with the value {@code text} declares. */
  static List<Field> bindColumns(
      BindingState state, @Nullable ColumnDefinitionsContext columns, String text) {
    if (columns == null) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY, "Expected names with types, but found " + text);
    }
    var binder = new TableDefinitionBinder(state, List.of());
    columns
        .columnDefinition()
        .forEach(column -> binder.addColumn(column.identifier(), column.dataType()));
    return List.copyOf(binder.fields);
  }

  private static TableChange.Create bindTable(
      BindingState state, CreateContext syntax, List<Field> queryFields, boolean isSparkFileTable) {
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
    if (syntax.likeClause() != null) {
      binder.copyColumns(syntax.likeClause().name());
    }
    syntax.tableOption().forEach(binder::addOption);
    binder.fields.forEach(field -> checkName(field.name(), syntax));
    if (binder.fields.isEmpty()) {
      throw createInvalid(syntax, "A table requires columns, a query or a LOCATION");
    } else if (FileClauses.of(syntax).options().containsKey(FileClauses.IS_HIVE_TABLE)) {
      binder.properties.add(new TableChange.Property(TableDefinition.HIVE_TABLE_PROPERTY, "true"));
    }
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
        binder.properties,
        listComments(syntax));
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

  static String checkName(String name, ParserRuleContext position) {
    if (Stream.of(Scan.FILE_PATH_COLUMN, Scan.ROW_POSITION_COLUMN)
        .anyMatch(name::equalsIgnoreCase)) {
      throw createInvalid(position, "The column name \"%s\" is reserved".formatted(name));
    }
    return name;
  }

  /** Returns the comments after the names of a column list or of {@code PARTITIONED BY}. */
  private static List<TableChange.Property> listComments(CreateContext syntax) {
    List<TableChange.Property> comments = new ArrayList<>();
    for (CommentContext comment : Syntax.findNodes(syntax, CommentContext.class)) {
      ParserRuleContext parent = comment.getParent();
      if (parent instanceof ColumnDefinitionContext
          || parent instanceof PartitionFieldContext
          || parent instanceof CreatedColumnsContext) {
        var name =
            (ParserRuleContext)
                parent.getChild(
                    parent instanceof CreatedColumnsContext
                        ? parent.children.indexOf(comment) - 1
                        : 0);
        comments.add(
            new TableChange.Property(Syntax.getIdentifier(name), Syntax.getComment(comment)));
      }
    }
    return comments;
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
                          FileClauses.getKey(property.propertyKey()),
                          FileClauses.getValue(property))));
      default -> {}
    }
  }

  /** Copies the columns of a table or view, and those that partition it by their values. */
  private void copyColumns(NameContext source) {
    BindingState describing = state.createDescribingState();
    String name = describing.resolveName(Syntax.getObjectName(source));
    Optional<TableDefinition> external =
        ExternalTables.findView(describing, name)
            .flatMap(view -> ExternalTables.findDefinition(describing, view));
    if (external.isPresent()) {
      fields.addAll(external.get().fields());
      partitioning.addAll(external.get().partitioning());
      return;
    }
    new FromBinder(new QueryBinder(describing))
        .bindTableName(source)
        .columns()
        .forEach(column -> fields.add(new Field(column.name(), column.getValue().type())));
    if (describing.findViewText(name) == null) {
      describing.findTable(name).stream()
          .flatMap(
              table -> table.schema().partitionFieldIndexes().stream().map(table.getFields()::get))
          .forEach(
              field -> partitioning.add(new PartitionField(field.name(), Transform.IDENTITY, 0)));
    }
  }

  private void addPartitionField(PartitionFieldContext syntax) {
    if (syntax.dataType() != null) {
      addColumn(syntax.column, syntax.dataType());
    }
    partitioning.add(bindPartitionField(fields, syntax));
  }

  static PartitionField bindPartitionField(List<Field> fields, PartitionFieldContext syntax) {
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
    return new PartitionField(
        column.name(), transform, hasParameter ? Integer.parseInt(parameter) : 0);
  }
}
