package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import com.google.common.collect.Comparators;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.common.type.Type;
import dev.waybill.function.NanosecondRange;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.stage.Alteration;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.plan.stage.TableRows;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.algebra.ProjectionBuilder;
import dev.waybill.sql.frontend.parser.FileClauses;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.AlterTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommentOnContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.InsertContext;
import dev.waybill.sql.frontend.parser.SqlParser.InsertDirectoryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModificationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.OptimizeContext;
import dev.waybill.sql.frontend.parser.SqlParser.PartitionValuesContext;
import dev.waybill.sql.frontend.parser.SqlParser.RestoreContext;
import dev.waybill.sql.frontend.parser.SqlParser.TruncateContext;
import dev.waybill.sql.frontend.parser.SqlParser.VacuumContext;
import dev.waybill.sql.frontend.parser.SqlParser.WithContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds CREATE TABLE and the statements that modify a table. */
public final class WriteBinder {
  private static final Duration DEFAULT_RETENTION =
      Duration.ofMillis(TableChange.Expire.TABLE_RETENTION);

  private final RootQueryBinder root;
  private final QueryBinder queries;
  private final BindingState state;

  public WriteBinder(RootQueryBinder root) {
    this.root = root;
    queries = root.getQueryBinder();
    state = queries.getState();
  }

  public BoundWrite bindCreation(CreateContext syntax, String name) {
    if (syntax.query() == null) {
      return new BoundWrite(
          name, TableDefinitionBinder.bindCreation(state, syntax, List.of()), null);
    }
    Relation rows =
        root.bindRoot(syntax.query()).withNames(name, Syntax.getCreatedColumnNames(syntax));
    TableChange.Create creation =
        TableDefinitionBinder.bindCreation(
            state,
            syntax,
            Lists.map(
                rows.columns(), column -> new Field(column.name(), column.getValue().type())));
    TableDefinition table = creation.definition();
    if (table.isSparkFileTable()) {
      state.getCharColumns().rejectStoredColumns(rows);
    }
    rows =
        new Relation(
            rows.plan(),
            rows.columns().stream()
                .sorted(Comparator.comparingInt(column -> table.findColumnIndex(column.name())))
                .map(column ->
                    NamedColumn.of(
                        column.name(),
                        InsertBinder.replaceEmptyPartitionValue(
                            state,
                            table,
                            new Field(column.name(), column.getValue().type()),
                            NanosecondRange.dropsNanoseconds(column.getValue())
                                ? NanosecondRange.storeChoice(column.getValue(), column.name())
                                : column.getValue())))
                .toList(),
            rows.ordering());
    BoundWrite.Input input =
        createInput(
            table.partitioning().isEmpty()
                ? rows
                : InsertBinder.retainExplicitOrder(rows, syntax.query()),
            table,
            false);
    return new BoundWrite(
        name,
        new TableChange.Create(
            table.withPaddedColumns(input.query().paddedColumns()),
            creation.properties(),
            creation.comments()),
        input);
  }

  public BoundWrite bindModification(ModificationContext syntax) {
    Optional.ofNullable(syntax.getRuleContext(WithContext.class, 0))
        .ifPresent(with -> queries.declareCommonTables(with, Scope.createEmpty(null)));
    if (syntax instanceof InsertDirectoryContext insert) {
      if (insert.LOCAL() != null) {
        throw SqlException.createUnsupported(
            syntax, "LOCAL DIRECTORY, instead of a directory that all hosts share,");
      }
      return new DirectoryWriteBinder(root, FileClauses.of(insert)).bindDirectory(insert);
    }
    NameContext reference = TableReferences.getTargetName(syntax);
    String name = root.resolveName(reference);
    // This also checks the right to write the name of an external table.
    Optional<TableDefinition> managedTable = state.findWritableTable(name);
    Optional<ViewDefinition> externalTable = ExternalTables.findView(state, name);
    if (state.findHiveTable(name).isPresent()) {
      throw SqlException.createUnsupported(
          syntax, "Writing to the Hive table %s of a metastore".formatted(name));
    } else if (externalTable.isPresent()) {
      return bindExternalInsert(syntax, externalTable.get());
    }
    TableDefinition table =
        managedTable.orElseThrow(() -> describeUnwritableTable(name, reference));
    for (ColumnReferenceContext column : Syntax.findNodes(syntax, ColumnReferenceContext.class)) {
      if (column.getText().equalsIgnoreCase("default") && table.findColumnIndex("default") < 0) {
        throw SqlException.createUnsupported(column, "DEFAULT instead of NULL");
      }
    }
    var insertion =
        new InsertBinder(queries, table, syntax.getRuleContext(PartitionValuesContext.class, 0));
    return switch (syntax) {
      case InsertContext insert ->
          new BoundWrite(
              name,
              insert.OVERWRITE() == null ? new TableChange.Append() : insertion.describeOverwrite(),
              createInput(applySortOrder(insertion.bindRows(insert), table), table, false));
      case TruncateContext _ ->
          new BoundWrite(name, new TableChange.Overwrite(insertion.requirePartitionValues()), null);
      case AlterTableContext alter ->
          createAlteration(
              name, new AlterationBinder(queries, table).bindAlteration(alter.alteration()));
      case CommentOnContext comment ->
          createAlteration(
              name,
              List.of(
                  comment.string() == null
                      ? new Alteration.RemoveProperty("comment")
                      : new Alteration.SetProperty(
                          "comment", Syntax.getStringValue(comment.string()))));
      case RestoreContext restore ->
          createAlteration(
              name, List.of(new AlterationBinder(queries, table).bindRestoration(restore, name)));
      case OptimizeContext _ ->
          new BoundWrite(
              name,
              new TableChange.Compact(insertion.requirePartitionValues()),
              createInput(applySortOrder(bindCompactedRows(reference), table), table, false));
      case VacuumContext vacuum ->
          new BoundWrite(
              name,
              new TableChange.Expire(bindRetention(vacuum).toMillis(), bindKeptCount(vacuum)),
              null);
      default -> {
        var changes =
            new RowChangeBinder(queries, table, state.findTable(name).orElseThrow(), syntax);
        Relation rows = changes.bindRows();
        yield new BoundWrite(
            name,
            changes.describeChange(),
            createInput(
                rows,
                changes.addsRows()
                    ? table
                    : new TableDefinition(List.of(), List.of(), List.of(), false),
                true));
      }
    };
  }

  private static BoundWrite createAlteration(String name, List<Alteration> steps) {
    return new BoundWrite(name, new TableChange.Alter(steps), null);
  }

  /** Sorts {@code rows} by the order of their table, unless the statement has its own. */
  private Relation applySortOrder(Relation rows, TableDefinition table) {
    if (!rows.ordering().isEmpty() || table.sortOrder().isEmpty()) {
      return rows;
    }
    var keys = new ProjectionBuilder(rows.plan(), state.getColumnFactory());
    List<SortKey> ordering =
        Lists.map(
            table.sortOrder(),
            column ->
                new SortKey(
                    keys.addColumn(
                        rows.columns().get(table.findColumnIndex(column.name())).getValue()),
                    column.isDescending(),
                    column.isNullsFirst()));
    return new Relation(keys.build(), rows.columns(), ordering);
  }

  private BoundWrite bindExternalInsert(ModificationContext syntax, ViewDefinition view) {
    if (!(syntax instanceof InsertContext insert)) {
      throw SqlException.createUnsupported(
          syntax, "A change other than INSERT of a table with a location");
    }
    TableDefinition table =
        ExternalTables.findDefinition(state, view)
            .orElseThrow(() ->
                SqlException.createUnsupported(
                    syntax, "INSERT into a table with a location but without declared columns"));
    return new DirectoryWriteBinder(root, ExternalTables.getClauses(view))
        .bindInsert(insert, table);
  }

  private Relation bindCompactedRows(NameContext reference) {
    Relation rows = new FromBinder(queries).bindTableName(reference);
    ColumnFactory columnFactory = state.getColumnFactory();
    var lineage =
        new RowLineageBinder(
            (Scan) rows.plan(), columnFactory.createColumn(Type.BIGINT), columnFactory);
    return new Relation(
        lineage.getScan(),
        LogicalPlans.concatenate(rows.columns(), lineage.bindColumns(/* isUpdated= */ false)),
        rows.ordering());
  }

  /**
   * Adds the partition keys after the stored columns of {@code rows}, which begin with those of
   * {@code table}.
   */
  BoundWrite.Input createInput(Relation rows, TableDefinition table, boolean hasDeletes) {
    int storedCount = rows.columns().size() - (hasDeletes ? 2 : 0);
    List<NamedColumn> columns = new ArrayList<>(rows.columns().subList(0, storedCount));
    List<Integer> keyIndexes = new ArrayList<>();
    List<SortKey> ordering = new ArrayList<>();
    PlanNode plan = rows.plan();
    boolean hasConstantKeys = true;
    for (PartitionField field : table.partitioning()) {
      int index = table.findColumnIndex(field.columnName());
      hasConstantKeys &= Constants.isConstant(rows.columns().get(index).getValue());
      var values = new ProjectionBuilder(plan, state.getColumnFactory());
      Column value = values.addColumn(columns.get(index).getValue());
      columns.set(index, NamedColumn.of(columns.get(index).name(), value));
      var keys = new ProjectionBuilder(values.build(), state.getColumnFactory());
      Column key = keys.addColumn(PartitionKeys.createKey(field, value));
      plan = keys.build();
      keyIndexes.add(key.equals(value) ? index : columns.size());
      if (!key.equals(value)) {
        columns.add(NamedColumn.of("$partition_" + keyIndexes.size(), key));
      }
      ordering.add(PlanNodes.createAscendingKey(key));
    }
    columns.addAll(rows.columns().subList(storedCount, rows.columns().size()));
    boolean isSorted = !rows.ordering().isEmpty();
    return new BoundWrite.Input(
        root.createQuery(
            new Relation(
                plan, columns, isSorted ? Lists.union(ordering, rows.ordering()) : List.of())),
        new TableRows(keyIndexes, hasConstantKeys, isSorted, hasDeletes));
  }

  private static int bindKeptCount(VacuumContext syntax) {
    if (syntax.count != null && !syntax.count.getText().matches("[1-9]\\d{0,8}")) {
      throw SqlException.createInvalid(
          syntax, "RETAIN LAST requires a positive number of snapshots");
    }
    return syntax.count == null ? 0 : Integer.parseInt(syntax.count.getText());
  }

  private Duration bindRetention(VacuumContext syntax) {
    if (syntax.BEFORE() != null) {
      Expression value =
          new ExpressionBinder(queries, Scope.createEmpty(null)).bindExpression(syntax.value());
      var time =
          (Instant) TimeTravelBinder.evaluateValue(state.getDialect(), value, Type.TIMESTAMPTZ);
      return Comparators.max(
          Duration.ZERO, Duration.between(time, state.getSubmissionTime().instant()));
    }
    return syntax.age == null
        ? DEFAULT_RETENTION
        : parseRetention(syntax.age.getText(), syntax.TIME_UNIT().getText(), syntax);
  }

  static Duration parseRetention(String number, String unitName, ParserRuleContext syntax) {
    String unit = unitName.toUpperCase(Locale.ROOT).replaceFirst("S?$", "S");
    if (!number.matches("[0-9]{1,6}") || !unit.matches("SECONDS|MINUTES|HOURS|DAYS|WEEKS")) {
      throw createInvalid(
          syntax,
          "RETAIN takes a whole number below 1,000,000 of seconds, minutes, hours, days or weeks");
    }
    return ChronoUnit.valueOf(unit).getDuration().multipliedBy(Long.parseLong(number));
  }

  private SqlException describeUnwritableTable(String name, NameContext reference) {
    if (state.findViewText(name) != null) {
      return createInvalid(reference, name + " is a view, not a table");
    }
    List<String> names = state.listObjectNames();
    return names.stream().anyMatch(name::equalsIgnoreCase)
        ? createInvalid(
            reference,
            name
                + " is a source table, which statements cannot modify. Copy it with CREATE TABLE ... AS SELECT")
        : new SqlException(
            ErrorCode.TABLE_NOT_FOUND,
            reference.getStart(),
            Suggestions.describeUnknownName("Table", name, names.stream()));
  }
}
