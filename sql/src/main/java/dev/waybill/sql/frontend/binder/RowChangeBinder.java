package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.dialect.FieldMatching;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.TableChange;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.algebra.ProjectionBuilder;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.AssignmentContext;
import dev.waybill.sql.frontend.parser.SqlParser.AssignmentsContext;
import dev.waybill.sql.frontend.parser.SqlParser.DeleteContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.MergeClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.MergeContext;
import dev.waybill.sql.frontend.parser.SqlParser.ModificationContext;
import dev.waybill.sql.frontend.parser.SqlParser.TargetTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.UpdateContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Translates DELETE, UPDATE and MERGE to a query of the added rows and the deleted positions, as
 * {@link TableRows} describes them. An update is a deletion and an addition.
 */
final class RowChangeBinder {
  /**
   * What happens to the input rows that satisfy {@code guard} and no earlier action's.
   *
   * @param valueBinder returns the columns of the added row; null if no row is added
   */
  private record Action(
      List<NamedColumn> visibleColumns,
      Expression guard,
      @Nullable ExpressionContext condition,
      boolean deletesRow,
      @Nullable Function<ExpressionBinder, List<Expression>> valueBinder) {}

  private final QueryBinder queries;
  private final ColumnFactory columnFactory;
  private final TableDefinition table;
  private final ModificationContext statement;
  private final Relation target;
  private final Column filePath;
  private final Column rowPosition;
  private final RowLineageBinder lineage;
  private final List<Action> actions = new ArrayList<>();
  private PlanNode plan;
  private boolean hasSource = true;

  RowChangeBinder(
      QueryBinder queries,
      TableDefinition table,
      TableSnapshot snapshot,
      ModificationContext statement) {
    this.queries = queries;
    this.table = table;
    this.statement = statement;
    columnFactory = queries.getState().getColumnFactory();
    filePath = columnFactory.createColumn(Type.VARCHAR);
    rowPosition = columnFactory.createColumn(Type.BIGINT);
    Relation rows = new FromBinder(queries).createScan(snapshot);
    var scan = (Scan) rows.plan();
    plan =
        scan.withColumns(
            Lists.union(
                scan.columnNames(), List.of(Scan.FILE_PATH_COLUMN, Scan.ROW_POSITION_COLUMN)),
            Lists.union(scan.outputs(), List.of(filePath, rowPosition)));
    lineage = new RowLineageBinder((Scan) plan, rowPosition, columnFactory);
    plan = lineage.getScan();
    TargetTableContext syntax = statement.getRuleContext(TargetTableContext.class, 0);
    target =
        rows.withPlan(plan)
            .withNames(
                syntax.identifier() == null
                    ? Syntax.getObjectName(syntax.name())
                    : Syntax.getLowerCaseIdentifier(syntax.identifier()),
                List.of());
  }

  /**
   * Returns the table's columns and any row lineage if {@link #addsRows}, then the file path and
   * the row position.
   */
  Relation bindRows() {
    switch (statement) {
      case DeleteContext delete ->
          actions.add(
              new Action(
                  filterTarget(delete.joinedTable(), delete.expression()),
                  Literal.TRUE,
                  null,
                  true,
                  null));
      case UpdateContext update ->
          actions.add(
              new Action(
                  filterTarget(
                      update.from() == null ? List.of() : update.from().joinedTable(),
                      update.expression()),
                  Literal.TRUE,
                  null,
                  true,
                  binder -> bindAssignments(update.assignments(), binder)));
      default -> joinSource((MergeContext) statement);
    }
    List<Expression> guards =
        statement instanceof MergeContext ? selectActions() : List.of(Literal.TRUE);
    if (!addsRows()) {
      addFilter(combineGuards(guards, Action::deletesRow));
      return new Relation(
          plan,
          List.of(
              NamedColumn.of(Scan.FILE_PATH_COLUMN, filePath),
              NamedColumn.of(Scan.ROW_POSITION_COLUMN, rowPosition)),
          List.of());
    }
    return expandRows(
        computeValues(guards),
        combineGuards(guards, action -> action.valueBinder() != null),
        combineGuards(guards, Action::deletesRow));
  }

  boolean addsRows() {
    return actions.stream().anyMatch(action -> action.valueBinder() != null);
  }

  TableChange describeChange() {
    return new TableChange.ChangeRows(
        hasSource,
        actions.stream().anyMatch(action -> action.valueBinder() != null && action.deletesRow()));
  }

  /**
   * Joins the target with {@code sources}, applies {@code condition} and returns the visible
   * columns.
   */
  private List<NamedColumn> filterTarget(
      List<JoinedTableContext> sources, @Nullable ExpressionContext condition) {
    hasSource = !sources.isEmpty();
    Relation rows =
        new FromBinder(queries).crossJoinTables(target, sources, Scope.createEmpty(null));
    var scope = new Scope(null, rows);
    var builder = new PlanBuilder(queries.getState(), scope);
    builder.addFilter(new ExpressionBinder(queries, scope).bindCondition(condition));
    plan = builder.getPlan();
    return rows.columns();
  }

  private void joinSource(MergeContext merge) {
    Scope outerScope = Scope.createEmpty(null);
    Relation source = new FromBinder(queries).bindJoinedTable(merge.joinedTable(), outerScope);
    Column sourceMarker = columnFactory.createColumn(Type.BOOLEAN);
    Relation markedSource =
        source.withPlan(
            LogicalPlans.appendColumns(
                source.plan(), List.of(Literal.TRUE), List.of(sourceMarker)));
    boolean keepsTarget = merge.mergeClause().stream().anyMatch(clause -> clause.SOURCE() != null);
    boolean keepsSource =
        merge.mergeClause().stream()
            .anyMatch(clause -> clause.NOT() != null && clause.SOURCE() == null);
    JoinType type =
        keepsTarget
            ? (keepsSource ? JoinType.FULL : JoinType.LEFT)
            : (keepsSource ? JoinType.RIGHT : JoinType.INNER);
    var join = new JoinBinder(queries, outerScope, target, _ -> markedSource);
    plan =
        merge.ON() != null
            ? join.bindOn(type, merge.expression())
            : join.bindUsing(type, Syntax.getColumnNames(merge.columnNames())).plan();
    Expression lacksTarget =
        keepsSource ? resolveCall(CoreFunction.IS_NULL, rowPosition) : Literal.FALSE;
    Expression lacksSource =
        keepsTarget ? resolveCall(CoreFunction.IS_NULL, sourceMarker) : Literal.FALSE;
    Expression isMatched =
        resolveCall(CoreFunction.NOT, SpecialForms.createOr(List.of(lacksTarget, lacksSource)));
    for (MergeClauseContext clause : merge.mergeClause()) {
      boolean seesTarget = clause.NOT() == null || clause.SOURCE() != null;
      actions.add(
          new Action(
              LogicalPlans.concatenate(
                  seesTarget ? target.columns() : List.of(),
                  clause.SOURCE() == null ? source.columns() : List.of()),
              clause.NOT() == null ? isMatched : (seesTarget ? lacksSource : lacksTarget),
              clause.expression(),
              clause.UPDATE() != null || clause.DELETE() != null,
              clause.UPDATE() == null && clause.INSERT() == null
                  ? null
                  : binder -> bindClauseValues(clause, source, binder)));
    }
  }

  private List<Expression> bindClauseValues(
      MergeClauseContext clause, Relation source, ExpressionBinder binder) {
    if (clause.assignments() != null) {
      return bindAssignments(clause.assignments(), binder);
    }
    if (clause.expressions() == null) {
      var scope = new Scope(null, source);
      return Lists.map(
          table.fields(),
          field ->
              convertValue(
                  scope
                      .findInputColumn(List.of(field.name()))
                      .orElseThrow(() ->
                          SqlException.createInvalid(
                              clause,
                              "* requires the column \"%s\" in the source".formatted(field.name())))
                      .getValue(),
                  field,
                  clause));
    }
    List<String> names =
        clause.columnNames() == null
            ? target.getNames()
            : Syntax.getColumnNames(clause.columnNames());
    InsertBinder.checkValueCount(
        clause.expressions().expression().size(), names.size(), clause.expressions());
    return replaceValues(
        Lists.map(table.fields(), field -> Literal.of(field.type(), null)),
        names,
        clause.expressions().expression(),
        binder);
  }

  private Expression convertValue(Expression value, Field column, ParserRuleContext position) {
    BindingState state = queries.getState();
    return InsertBinder.replaceEmptyPartitionValue(
        state,
        table,
        column,
        InsertBinder.convertValue(state, value, column, FieldMatching.BY_NAME, position));
  }

  private List<Expression> bindAssignments(AssignmentsContext syntax, ExpressionBinder binder) {
    List<String> names = new ArrayList<>();
    for (AssignmentContext assignment : syntax.assignment()) {
      List<String> parts = Syntax.getNameParts(assignment.name());
      if (!target.columns().getFirst().matchesQualifier(parts.subList(0, parts.size() - 1))) {
        throw createUnsupported(
            assignment,
            "Assigning to %s, which is not a whole column of the target,"
                .formatted(assignment.name().getText()));
      }
      names.add(parts.getLast());
    }
    return replaceValues(
        target.getValues(),
        names,
        Lists.map(syntax.assignment(), AssignmentContext::expression),
        binder);
  }

  private List<Expression> replaceValues(
      List<Expression> defaults,
      List<String> names,
      List<ExpressionContext> expressions,
      ExpressionBinder binder) {
    List<Expression> values = new ArrayList<>(defaults);
    Iterator<ExpressionContext> remainingExpressions = expressions.iterator();
    for (int index :
        InsertBinder.resolveColumns(table, names, expressions.getFirst().getParent())) {
      ExpressionContext syntax = remainingExpressions.next();
      Field column = table.fields().get(index);
      queries.getState().getParameters().requireType(syntax, column.type());
      values.set(index, convertValue(binder.bindExpression(syntax), column, syntax));
    }
    return values;
  }

  /** Keeps the rows to which an action applies, and returns a condition for each action's rows. */
  private List<Expression> selectActions() {
    List<Expression> branches = new ArrayList<>();
    for (Action action : actions) {
      Literal index = Literal.of(Type.INTEGER, branches.size() / 2);
      branches.add(
          bindGuarded(
                  action,
                  action.guard(),
                  binder -> List.of(binder.bindCondition(action.condition())))
              .getFirst());
      branches.add(index);
    }
    branches.add(TypeCoercion.UNTYPED_NULL);
    Column actionIndex = computeColumns(List.of(SpecialForms.createCase(branches))).getFirst();
    addFilter(resolveCall(CoreFunction.NOT, resolveCall(CoreFunction.IS_NULL, actionIndex)));
    return IntStream.range(0, actions.size())
        .mapToObj(index -> resolveCall("=", actionIndex, Literal.of(Type.INTEGER, index)))
        .toList();
  }

  private List<Expression> computeValues(List<Expression> guards) {
    List<List<Expression>> rows = new ArrayList<>();
    for (int index = 0; index < actions.size(); index++) {
      Action action = actions.get(index);
      if (action.valueBinder() != null) {
        rows.add(bindGuarded(action, guards.get(index), action.valueBinder()));
      }
    }
    return rows.size() == 1
        ? rows.getFirst()
        : IntStream.range(0, table.fields().size())
            .mapToObj(index -> SpecialForms.createCoalesce(Lists.map(rows, row -> row.get(index))))
            .toList();
  }

  /**
   * Binds expressions that are NULL and not evaluated unless {@code guard} holds, and joins their
   * subqueries.
   */
  private List<Expression> bindGuarded(
      Action action,
      Expression guard,
      Function<ExpressionBinder, List<Expression>> expressionBinder) {
    var scope = new Scope(null, new Relation(plan, action.visibleColumns(), List.of()));
    var builder = new PlanBuilder(queries.getState(), scope);
    List<Expression> values =
        Lists.map(
            expressionBinder.apply(new ExpressionBinder(queries, scope)),
            value ->
                builder.resolveExpression(
                    guard.equals(Literal.TRUE)
                        ? value
                        : new SpecialForm(
                            SpecialForm.Form.CASE,
                            List.of(guard, value, Literal.of(value.type(), null)),
                            value.type())));
    plan = builder.getPlan();
    return values;
  }

  private Expression combineGuards(List<Expression> guards, Predicate<Action> isIncluded) {
    return SpecialForms.createOr(
        IntStream.range(0, actions.size())
            .filter(index -> isIncluded.test(actions.get(index)))
            .mapToObj(guards::get)
            .toList());
  }

  private Relation expandRows(
      List<Expression> tableValues, Expression addsRow, Expression deletesRow) {
    List<NamedColumn> lineageColumns = lineage.bindColumns(/* isUpdated= */ true);
    List<Expression> values =
        LogicalPlans.concatenate(tableValues, Lists.map(lineageColumns, NamedColumn::getValue));
    List<Column> columns =
        computeColumns(LogicalPlans.concatenate(values, List.of(addsRow, deletesRow)));
    List<Expression> addition = new ArrayList<>(columns.subList(0, values.size()));
    addition.addAll(
        List.of(Literal.of(Type.VARCHAR, null), rowPosition, columns.get(values.size())));
    List<Expression> deletion =
        new ArrayList<>(Lists.map(values, value -> Literal.of(value.type(), null)));
    deletion.addAll(List.of(filePath, rowPosition, columns.getLast()));
    plan = new Expand(plan, List.of(addition, deletion), columnFactory.createColumns(addition));
    addFilter(plan.outputs().getLast());
    return Relation.of(
        plan,
        LogicalPlans.concatenate(
            LogicalPlans.concatenate(
                target.getNames(), Lists.map(lineageColumns, NamedColumn::name)),
            List.of(Scan.FILE_PATH_COLUMN, Scan.ROW_POSITION_COLUMN)));
  }

  private List<Column> computeColumns(List<Expression> expressions) {
    var projection = new ProjectionBuilder(plan, columnFactory);
    List<Column> columns = projection.addColumns(expressions);
    plan = projection.build();
    return columns;
  }

  private void addFilter(Expression condition) {
    plan = new Filter(plan, condition);
  }
}
