package dev.waybill.sql.frontend.nullability;

import static dev.waybill.sql.frontend.nullability.Nullability.NULLABLE;
import static dev.waybill.sql.frontend.nullability.Nullability.REQUIRED;

import com.google.common.collect.Streams;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.BetweenContext;
import dev.waybill.sql.frontend.parser.SqlParser.BinaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.CaseContext;
import dev.waybill.sql.frontend.parser.SqlParser.CastContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComparisonContext;
import dev.waybill.sql.frontend.parser.SqlParser.ConjunctionContext;
import dev.waybill.sql.frontend.parser.SqlParser.DataTypeContext;
import dev.waybill.sql.frontend.parser.SqlParser.DistinctFromContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExistsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExtractContext;
import dev.waybill.sql.frontend.parser.SqlParser.FieldAccessContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.InContext;
import dev.waybill.sql.frontend.parser.SqlParser.LikeContext;
import dev.waybill.sql.frontend.parser.SqlParser.NegationContext;
import dev.waybill.sql.frontend.parser.SqlParser.NullTestContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParenthesizedContext;
import dev.waybill.sql.frontend.parser.SqlParser.PositionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PostfixCastContext;
import dev.waybill.sql.frontend.parser.SqlParser.PredicateContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ScalarSubqueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubscriptContext;
import dev.waybill.sql.frontend.parser.SqlParser.SubstringContext;
import dev.waybill.sql.frontend.parser.SqlParser.TrimContext;
import dev.waybill.sql.frontend.parser.SqlParser.TruthTestContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnaryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValueContext;
import dev.waybill.sql.frontend.parser.SqlParser.WhenClauseContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Derives the nullability that Spark declares, while the binder describes a statement. It follows
 * the syntax, because the bound form of a function has other rules than Spark's. Whatever the
 * binder has not recorded is nullable.
 */
public final class NullabilityTracker {
  /**
   * {@code waybill_nullability(value, text)} is its value, with a declared nullability. Text that
   * starts with "=" declares only the parts, and text without parts keeps those of the value.
   */
  public static final String DECLARATION_NAME = "waybill_nullability";

  /**
   * {@code waybill_unless_null(source, value)} is NULL if its source is, and otherwise its value.
   */
  public static final String UNLESS_NULL_NAME = "waybill_unless_null";

  private final boolean isEnabled;

  /** The values of the latest binding of each expression, star and query. */
  private final Map<ParserRuleContext, List<Operand>> operandsByNode = new HashMap<>();

  private final Map<Expression, Nullability> columns = new HashMap<>();
  private final Map<Expression, Nullability> otherValues = new IdentityHashMap<>();

  /** A tracker that is not enabled records nothing. */
  public NullabilityTracker(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /** Returns the nullability of the value of a column or alias. */
  public Nullability getValue(Expression value) {
    Nullability recorded = selectMap(value).get(value);
    if (recorded != null) {
      return recorded;
    } else if (Expressions.isForm(value, SpecialForm.Form.CAST)
        && value.arguments().getFirst().type().equals(value.type())) {
      return getValue(value.arguments().getFirst());
    }
    return Nullability.ofType(value.type(), true)
        .withNullable(!(value instanceof Literal literal) || literal.isNull());
  }

  /** Returns the nullability of the latest binding of {@code syntax}. */
  public Nullability getExpression(ParserRuleContext syntax) {
    return getOperand(syntax).nullability();
  }

  /** Returns what {@link #recordColumns} has recorded, or no columns. */
  public List<Nullability> getColumns(QueryContext query) {
    return operandsByNode.getOrDefault(query, List.of()).stream()
        .map(Operand::nullability)
        .toList();
  }

  /** Sets the nullability of the value of a column. A constant keeps its own. */
  public void recordValue(Expression value, Supplier<Nullability> nullability) {
    if (isEnabled && !(value instanceof Literal)) {
      selectMap(value).put(value, nullability.get().fitToType(value.type()));
    }
  }

  /** Records a select item, which a later item can reference by its alias. */
  public void recordAlias(Expression value, ParserRuleContext syntax) {
    if (!selectMap(value).containsKey(value)) {
      recordValue(value, () -> getExpression(syntax));
    }
  }

  /** Records that {@code field} is the field {@code name} of the column {@code container}. */
  public void recordField(Expression field, Expression container, String name) {
    if (!selectMap(field).containsKey(field)) {
      recordValue(field, () -> createOperand(container).selectField(name));
    }
  }

  /** Records the columns of a query or of a star among arguments. */
  public void recordColumns(ParserRuleContext syntax, List<Expression> values) {
    if (isEnabled) {
      operandsByNode.put(syntax, values.stream().map(this::createOperand).toList());
    }
  }

  /** Records the parameters of a lambda of {@code call}, whose other arguments are bound. */
  public void recordParameters(FunctionCallContext call, List<? extends Expression> parameters) {
    if (isEnabled) {
      List<Nullability> derived =
          FunctionRules.deriveParameters(createCall(call, Type.VOID, /* isAnsi= */ true));
      Streams.forEachPair(
          parameters.stream(),
          derived.stream(),
          (parameter, nullability) -> recordValue(parameter, () -> nullability));
    }
  }

  /** Records the {@code outputs} of the generator {@code name}, whose arguments are bound. */
  public void recordGenerator(
      String name, List<ExpressionContext> arguments, List<Expression> outputs, boolean isOuter) {
    if (isEnabled) {
      List<Nullability> derived =
          FunctionRules.deriveGeneratedColumns(
              name, arguments.stream().map(this::getOperand).toList(), outputs.size());
      Streams.forEachPair(
          outputs.stream(),
          derived.stream(),
          (output, nullability) -> recordValue(output, () -> nullability.addNulls(isOuter)));
    }
  }

  /** Returns the nullability of a column of {@code type} that has the values of these columns. */
  public Nullability mergeValues(List<Expression> values, Type type) {
    return Operand.mergeOperands(values.stream().map(this::createOperand).toList(), type);
  }

  /**
   * Like {@link #mergeValues}, for the field at {@code index} of each of the bound {@code rows}.
   */
  public Nullability mergeFields(List<ExpressionContext> rows, int index, Type type) {
    return Operand.mergeOperands(
        rows.stream()
            .map(Syntax::unwrapExpression)
            .map(row ->
                getName(row).equals("struct") ? listOperands(row).get(index) : getOperand(row))
            .toList(),
        type);
  }

  /** Records that {@code node} is bound to {@code value}, after its operands have been recorded. */
  public void recordExpression(ParserRuleContext node, Expression value, boolean isAnsi) {
    if (isEnabled) {
      Nullability nullability = deriveNullability(node, value, isAnsi).fitToType(value.type());
      operandsByNode.put(node, List.of(new Operand(value.type(), nullability, node)));
    }
  }

  private Nullability deriveNullability(ParserRuleContext node, Expression value, boolean isAnsi) {
    Type type = value.type();
    return switch (node) {
      case ColumnReferenceContext _ -> getValue(value);
      case FunctionCallContext call when getName(call).matches("(session_)?window") ->
          getValue(value);
      case UnaryContext _ when value instanceof Literal literal -> Nullability.of(literal.isNull());
      case NullTestContext _, TruthTestContext _, DistinctFromContext _, ExistsContext _ ->
          REQUIRED;
      case ScalarSubqueryContext subquery -> getExpression(subquery.query()).withNullable(true);
      case CastContext cast when cast.TRY_CAST() != null -> {
        Operand operand = getOperand(cast.expression());
        yield Nullability.of(operand.isNullable() || !Operand.isWidening(operand.type(), type));
      }
      case CastContext _, PostfixCastContext _ ->
          Nullability.ofDeclaredType(node.getRuleContext(DataTypeContext.class, 0))
              .withNullable(listOperands(node).getFirst().convertTo(type).isNullable());
      case FieldAccessContext access ->
          getOperand(access.value()).selectField(Syntax.getIdentifier(access.label()));
      case SubscriptContext subscript
          when subscript.first != null
              && Syntax.unwrapExpression(subscript.first) instanceof StringLiteralContext key ->
          getOperand(subscript.value()).selectField(Syntax.getStringValue(key.string()));
      case FunctionCallContext call when getName(call).equals(DECLARATION_NAME) -> {
        List<Operand> operands = listOperands(call);
        String text =
            operands.getLast().syntax() instanceof StringLiteralContext literal
                ? Syntax.getStringValue(literal.string())
                : "";
        Nullability own = operands.getFirst().nullability();
        Nullability declared =
            Nullability.parseText(text.replace('=', own.isNullable() ? '?' : '!'));
        yield declared.parts().isEmpty() ? own.withNullable(declared.isNullable()) : declared;
      }
      default -> {
        if (getName(node).isEmpty()) {
          yield Nullability.of(!(value instanceof Literal literal) || literal.isNull());
        }
        FunctionRules.Call call = createCall(node, type, isAnsi);
        Nullability result = FunctionRules.deriveResult(call);
        yield result.withNullable(findConstantElement(call).orElse(result).isNullable());
      }
    };
  }

  /** Spark knows the element at a constant index of an array's constructor. */
  private Optional<Nullability> findConstantElement(FunctionRules.Call call) {
    if (!call.name().matches("\\[]|get|element_at")
        || !(call.getOperand(0).syntax() instanceof FunctionCallContext array
            && getName(array).equals("array"))
        || !(call.getOperand(1).syntax() instanceof NumberLiteralContext literal
            && literal.getText().matches("\\d{1,9}"))) {
      return Optional.empty();
    }
    List<Operand> elements = listOperands(array);
    int index = Integer.parseInt(literal.getText()) - (call.name().equals("element_at") ? 1 : 0);
    return Optional.of(
        index >= 0 && index < elements.size()
            ? elements.get(index).convertTo(call.type())
            : Nullability.of(!call.isAnsi() || call.name().equals("get")));
  }

  private FunctionRules.Call createCall(ParserRuleContext node, Type type, boolean isAnsi) {
    List<Operand> operands = listOperands(node);
    if (node instanceof CaseContext choice && choice.operand != null) {
      operands.removeFirst();
    } else if (node instanceof ExtractContext extract) {
      operands.addFirst(new Operand(Type.VARCHAR, REQUIRED, extract.label()));
    } else if (node instanceof FunctionCallContext call
        && operands.size() == 3
        && !operandsByNode.containsKey(Syntax.unwrapExpression(call.arguments().argument(0)))
        && getName(call).matches("(date|time).*(add|diff)")) {
      // A unit without quotes is not bound.
      operands.set(0, new Operand(Type.VARCHAR, REQUIRED, null));
    }
    return new FunctionRules.Call(getName(node), operands, type, isAnsi);
  }

  /** Returns the name of the function or operator of {@code node}, or an empty one. */
  private static String getName(ParserRuleContext node) {
    return switch (node) {
      case FunctionCallContext call -> Syntax.getLowerCaseIdentifier(call.functionName());
      case ExpressionContext _ -> "or";
      case ConjunctionContext _ -> "and";
      case NegationContext _ -> "not";
      case ComparisonContext comparison -> comparison.comparator().getText();
      case BetweenContext _ -> "between";
      case InContext _ -> "in";
      case LikeContext _ -> "like";
      case UnaryContext unary -> unary.operator.getText();
      case BinaryContext binary ->
          binary.CONCATENATION() != null ? "concat" : binary.operator.getText();
      case CaseContext _ -> "when";
      case ParenthesizedContext _ -> "struct";
      case SubscriptContext _ -> "[]";
      case ExtractContext _, PositionContext _, TrimContext _, SubstringContext _ ->
          Syntax.foldCase(node.getStart().getText());
      default -> "";
    };
  }

  private List<Operand> listOperands(ParserRuleContext node) {
    List<Operand> operands = new ArrayList<>();
    List<? extends ParserRuleContext> children =
        node instanceof FunctionCallContext call
            ? Syntax.getArguments(call.arguments())
            : node.getRuleContexts(ParserRuleContext.class);
    for (ParserRuleContext child : children) {
      switch (child) {
        case ArgumentContext argument when argument.expression() != null ->
            operands.add(getOperand(argument.expression()));
        case ExpressionsContext _, WhenClauseContext _ -> operands.addAll(listOperands(child));
        case ArgumentContext _, QueryContext _ -> operands.addAll(getOperands(child));
        case ExpressionContext _, ConjunctionContext _, PredicateContext _, ValueContext _ ->
            operands.add(getOperand(child));
        default -> {}
      }
    }
    return operands;
  }

  private List<Operand> getOperands(ParserRuleContext node) {
    return operandsByNode.getOrDefault(node, List.of(new Operand(Type.VOID, NULLABLE, null)));
  }

  private Operand getOperand(ParserRuleContext syntax) {
    return getOperands(syntax instanceof QueryContext ? syntax : Syntax.unwrapExpression(syntax))
        .getFirst();
  }

  private Operand createOperand(Expression value) {
    return new Operand(value.type(), getValue(value), null);
  }

  /** Equal expressions other than columns can come from syntax with different rules. */
  private Map<Expression, Nullability> selectMap(Expression value) {
    return value instanceof Column ? columns : otherValues;
  }
}
