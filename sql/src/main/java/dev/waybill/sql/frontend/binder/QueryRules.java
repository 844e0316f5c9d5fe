package dev.waybill.sql.frontend.binder;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** The points at which dialects differ in the meaning of a query's clauses. */
interface QueryRules {
  /** Returns whether NULL sorts first in a key without NULLS FIRST or NULLS LAST. */
  boolean sortsNullsFirst(boolean isDescending);

  /** Returns whether a window function may occur in the arguments or keys of another. */
  boolean acceptsNestedWindows();

  /** Returns whether ORDER BY accepts a constant that is not a position. */
  boolean acceptsConstantSortKey();

  /** Returns whether an alias hides an input column within an expression of ORDER BY. */
  boolean prefersAliasInSortKey();

  /** Returns the value that operators compare in order to sort by {@code value}. */
  Expression createOrderKey(Expression value);

  /** Returns whether the empty set among several grouping sets has a row even without input. */
  boolean completesEmptyGroupingSet();

  /** Returns the listed PIVOT {@code value} as it is compared with a column of {@code type}. */
  Expression convertPivotValue(Expression value, Type type);

  /**
   * Converts the {@code value} of a PARTITION clause for a column of {@code type}. An invalid value
   * fails.
   */
  Expression convertPartitionValue(Expression value, Type type);

  /**
   * Returns where the aliases of the select list hide the columns of enclosing blocks while {@code
   * clause} is bound.
   */
  Scope.AliasVisibility getAliasVisibility(SelectBinder.Clause clause);

  /**
   * Returns whether a repetition of a group key in HAVING reads input columns, even if aliases have
   * their names.
   */
  boolean matchesGroupKeysBeforeAliases();

  PivotBinder.CellMode selectPivotCellMode(List<Type> measureTypes);

  /** Returns whether the keys of GROUP BY ALL include the constant select items. */
  boolean groupsByConstantItems();

  /** Throws if the block has a form that the dialect does not support. */
  void checkSelect(SelectContext syntax, Scope scope);

  /** Returns the value of the same type by which rows are grouped for the key {@code value}. */
  Expression createGroupKey(Expression value);

  /** Returns the value of {@code x IN (query)}, given its three-valued result {@code mark}. */
  Expression convertInResult(Expression mark, QueryContext query);

  /**
   * Returns whether the merged columns of USING come first, instead of at the positions of their
   * left columns.
   */
  boolean listsUsingColumnsFirst();

  /**
   * Throws unless a NATURAL JOIN can have {@code commonColumns}, which belong to its left table.
   */
  void checkNaturalJoin(List<NamedColumn> commonColumns, JoinClauseContext syntax);

  /**
   * Returns whether the aggregates of a block that have no ORDER BY must all read the rows in the
   * same order.
   */
  boolean alignsAggregateOrders();

  /** Returns the condition for a row of UNPIVOT, given whether each of its values is not NULL. */
  List<Expression> createUnpivotConjuncts(List<Expression> notNullTests);

  /** Returns the parts of the column name for a PIVOT value with the fields {@code texts}. */
  List<String> namePivotValue(List<String> texts);

  /** Returns the name of a select item that references a column in another letter case. */
  String nameReference(String declaredName, String writtenName);

  /** Returns the name of a select item without an alias. */
  String nameExpression(ParserRuleContext expression, Scope scope);

  /** Returns the type of a column of a set operation. */
  Type resolveSetColumnType(List<Expression> values);

  /**
   * Returns the type of a column of a recursive query, given its value in the anchor and in the
   * recursive term.
   */
  Type resolveRecursiveColumnType(List<Expression> values);

  Relation bindFrom(QueryBinder queries, List<JoinedTableContext> items, Scope outerScope);

  Relation bindTableFunction(QueryBinder queries, FunctionTableContext syntax, Scope outerScope);

  /** Returns the columns of a select item that generates rows, or empty for any other item. */
  Optional<List<NamedColumn>> bindGenerator(
      ExpressionBinder binder, ExpressionItemContext item, FunctionCallContext call);

  /**
   * Returns empty unless the dialect has its own definition of the aggregate or window function of
   * {@code call}.
   */
  Optional<Expression> bindAggregate(ExpressionBinder binder, FunctionCallContext call);

  /**
   * Returns {@code scan}, which reads all of {@code table}, with the column types of the dialect.
   */
  Relation convertColumns(Relation scan, TableSnapshot table, BindingState state);

  /**
   * Returns whether a name of several columns or aliases, and any other form with several possible
   * meanings, is an error.
   */
  boolean rejectsAmbiguity();

  /** Returns whether each operator of a chain of UNION resolves its own column types. */
  boolean resolvesUnionsPairwise();

  /**
   * Applies the dialect's rule for CHAR(n) columns to the {@code operands} of a USING condition.
   */
  default List<Expression> padOperands(List<Expression> operands, BindingState state) {
    return operands;
  }
}
