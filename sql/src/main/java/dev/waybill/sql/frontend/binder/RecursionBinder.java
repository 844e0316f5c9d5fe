package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RecursiveUnion;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.parser.SqlParser.CommonTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SetOperatorContext;
import dev.waybill.sql.frontend.parser.SqlParser.WithContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;

/** Translates the common table expressions that reference themselves. */
final class RecursionBinder {
  private final QueryBinder queries;
  private final ColumnFactory columnFactory;

  /** The definitions whose recursive term is being bound, the innermost first. */
  private final Deque<ActiveDefinition> activeDefinitions = new ArrayDeque<>();

  private record ActiveDefinition(CommonTableContext syntax, Relation anchor) {}

  RecursionBinder(QueryBinder queries, ColumnFactory columnFactory) {
    this.queries = queries;
    this.columnFactory = columnFactory;
  }

  static boolean isRecursive(CommonTableContext definition) {
    return ((WithContext) definition.getParent()).RECURSIVE() != null
        && TableReferences.containsReference(definition, definition);
  }

  /**
   * The last UNION separates the anchor, which determines the column types, from the recursive
   * term.
   */
  Relation bindDefinition(CommonTableContext definition, Scope outerScope) {
    QueryContext query = definition.query();
    List<SetOperatorContext> operators = query.setOperator();
    if (operators.isEmpty()
        || operators.getLast().UNION() == null
        || operators.getLast().NAME() != null) {
      throw createInvalid(
          definition, "A recursive query requires the form: anchor UNION [ALL] recursive_term");
    } else if (query.orderBy() != null || query.limit() != null || query.offset() != null) {
      throw createUnsupported(definition, "ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    queries.declareCommonTables(query.with(), outerScope);
    var operations =
        new SetOperationBinder(queries.getState(), term -> queries.bindTerm(term, outerScope));
    Relation anchor = operations.bindOperations(query, operators.size() - 1);
    activeDefinitions.push(new ActiveDefinition(definition, anchor));
    Relation step = operations.bindIntersection(query.intersection().getLast());
    activeDefinitions.pop();
    List<Expression> coercedValues =
        attachPosition(
            operators.getLast(),
            () ->
                SetOperationBinder.coerceRows(
                        List.of(anchor.getValues(), step.getValues()),
                        "The terms of a recursive query",
                        queries.getState().getQueryRules()::resolveRecursiveColumnType,
                        queries.getState().getDialect())
                    .getLast());
    NanosecondColumns choices = findChoices(anchor);
    List<Expression> anchorValues = choices.encodeRow(anchor.getValues());
    List<Expression> stepValues = choices.encodeRow(coercedValues);
    boolean isDistinct = operators.getLast().ALL() == null;
    // An aggregate chooses among equal intervals independently of the row order.
    UnaryOperator<PlanNode> selectRepresentatives =
        rows ->
            isDistinct
                    && stepValues.stream()
                        .anyMatch(value -> value.type().containsType(Type::isInterval))
                ? LogicalPlans.createDistinct(rows, rows.outputs())
                : rows;
    var plan =
        new RecursiveUnion(
            selectRepresentatives.apply(
                new Project(
                    anchor.plan(), anchorValues, columnFactory.createColumns(anchorValues))),
            selectRepresentatives.apply(
                new Project(step.plan(), stepValues, columnFactory.createColumns(stepValues))),
            isDistinct,
            columnFactory.createColumns(stepValues));
    queries.getState().getLineage().addAliases(plan.outputs(), anchorValues);
    return choices.decodeRelation(
        Relation.of(queries.getState().checkDepth(plan), anchor.getNames()), 0);
  }

  /** Binds a reference to {@code definition} from within itself. */
  Relation bindSelfReference(CommonTableContext definition, NameContext reference) {
    ActiveDefinition active = activeDefinitions.peek();
    if (active == null || !active.syntax().equals(definition)) {
      throw createInvalid(
          reference,
          "\"%s\" may reference itself only after its last UNION, and not from another recursive term"
              .formatted(Syntax.getObjectName(reference)));
    }
    Relation anchor = active.anchor();
    NanosecondColumns choices = findChoices(anchor);
    var table =
        new WorkingTable(columnFactory.createColumns(choices.encodeRow(anchor.getValues())));
    queries.getState().getLineage().addAliases(table.outputs(), anchor.getValues());
    return choices.decodeRelation(Relation.of(table, anchor.getNames()), 0);
  }

  private static NanosecondColumns findChoices(Relation anchor) {
    return NanosecondColumns.findColumns(List.of(anchor.getValues()), List.of(anchor.getValues()));
  }
}
