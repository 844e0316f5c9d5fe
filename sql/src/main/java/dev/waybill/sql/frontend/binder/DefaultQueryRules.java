package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.function.TypeCoercion;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** The clauses of the default dialect, which follow DuckDB. */
final class DefaultQueryRules implements QueryRules {
  @Override
  public boolean sortsNullsFirst(boolean isDescending) {
    return false;
  }

  @Override
  public boolean acceptsNestedWindows() {
    return false;
  }

  @Override
  public boolean acceptsConstantSortKey() {
    return false;
  }

  @Override
  public boolean listsUsingColumnsFirst() {
    return false;
  }

  @Override
  public void checkNaturalJoin(List<NamedColumn> commonColumns, JoinClauseContext syntax) {
    if (commonColumns.isEmpty()) {
      throw SqlException.createInvalid(
          syntax, "The tables of the NATURAL JOIN have no column name in common");
    }
  }

  @Override
  public boolean alignsAggregateOrders() {
    return false;
  }

  @Override
  public List<Expression> createUnpivotConjuncts(List<Expression> notNullTests) {
    return notNullTests;
  }

  @Override
  public List<String> namePivotValue(List<String> texts) {
    return texts;
  }

  @Override
  public String nameExpression(ParserRuleContext expression, Scope scope) {
    return ColumnNaming.formatExpression(expression);
  }

  /** Unlike other expressions, a set operation combines text with any type. */
  @Override
  public Type resolveSetColumnType(List<Expression> values) {
    return values.stream().anyMatch(value -> value.type().equals(Type.VARCHAR))
        ? Type.VARCHAR
        : TypeCoercion.resolveCommonType(values);
  }

  @Override
  public Type resolveRecursiveColumnType(List<Expression> values) {
    return values.getFirst().type();
  }

  @Override
  public Relation bindFrom(QueryBinder queries, List<JoinedTableContext> items, Scope outerScope) {
    return new FromBinder(queries).bindFrom(items, outerScope);
  }

  @Override
  public Relation bindTableFunction(
      QueryBinder queries, FunctionTableContext syntax, Scope outerScope) {
    return new ConstantTableBinder(queries, outerScope).bindTableFunction(syntax);
  }

  @Override
  public Optional<List<NamedColumn>> bindGenerator(
      ExpressionBinder binder, ExpressionItemContext item, FunctionCallContext call) {
    if (!UnnestBinder.isUnnest(call.functionName()) || item.columnNames() != null) {
      return Optional.empty();
    }
    ParserRuleContext alias = item.label() != null ? item.label() : item.identifier();
    return Optional.of(
        new UnnestBinder(binder)
            .bindColumns(
                call,
                alias == null
                    ? nameExpression(call, binder.getScope())
                    : Syntax.getIdentifier(alias)));
  }

  @Override
  public Optional<Expression> bindAggregate(ExpressionBinder binder, FunctionCallContext call) {
    return Optional.empty();
  }

  @Override
  public boolean groupsByConstantItems() {
    return false;
  }

  @Override
  public Expression convertInResult(Expression mark, QueryContext query) {
    return mark;
  }

  @Override
  public void checkSelect(SelectContext syntax, Scope scope) {}

  @Override
  public Expression createGroupKey(Expression value) {
    return value;
  }

  @Override
  public boolean prefersAliasInSortKey() {
    return false;
  }

  @Override
  public Expression createOrderKey(Expression value) {
    return value;
  }

  @Override
  public boolean completesEmptyGroupingSet() {
    return true;
  }

  @Override
  public Expression convertPivotValue(Expression value, Type type) {
    return value;
  }

  @Override
  public PivotBinder.CellMode selectPivotCellMode(List<Type> measureTypes) {
    return PivotBinder.CellMode.FILTERED;
  }

  @Override
  public String nameReference(String declaredName, String writtenName) {
    return declaredName;
  }

  @Override
  public Relation convertColumns(Relation scan, TableSnapshot table, BindingState state) {
    return scan;
  }

  @Override
  public Expression convertPartitionValue(Expression value, Type type) {
    return TypeCoercion.coerce(value, type);
  }

  @Override
  public Scope.AliasVisibility getAliasVisibility(SelectBinder.Clause clause) {
    return Scope.AliasVisibility.WHOLE_NAMES;
  }

  @Override
  public boolean matchesGroupKeysBeforeAliases() {
    return false;
  }

  @Override
  public boolean rejectsAmbiguity() {
    return false;
  }

  @Override
  public boolean resolvesUnionsPairwise() {
    return false;
  }
}
