package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.NanosecondRange;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.window.WindowFunction;
import dev.waybill.function.window.WindowFunctions;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.binder.DeferredValue.AggregateValue;
import dev.waybill.sql.frontend.binder.DeferredValue.GroupingValue;
import dev.waybill.sql.frontend.binder.DeferredValue.WindowValue;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.OrderByContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Translates one call of a scalar, aggregate or window function. */
final class FunctionBinder {
  private static final Set<String> STRING_AGGREGATES =
      Set.of("string_agg", "listagg", "group_concat");

  /** The functions that return a value of their first argument, which may be text. */
  private static final Pattern VALUE_SELECTOR =
      Pattern.compile(
          "(arg_?)?(min|max)(_by|_null)?|first|last|\\w+_value|arbitrary|mode|lag|lead|list|array_agg|collect_\\w+");

  private static final Pattern COMPARING_FUNCTION =
      Pattern.compile(
          "(arg_?)?(min|max)(_by|_null)?|first|last|\\w+_value|arbitrary|mode|lag|lead|\\w+_disc|(approx_)?count(_distinct)?");

  private final ExpressionBinder binder;
  private final FunctionCallContext call;
  private final String name;
  private final List<ExpressionContext> writtenArguments;

  FunctionBinder(ExpressionBinder binder, FunctionCallContext call) {
    this(
        binder,
        call,
        Syntax.getLowerCaseIdentifier(call.functionName()),
        Syntax.getPositionalArguments(call.arguments()));
  }

  FunctionBinder(
      ExpressionBinder binder,
      FunctionCallContext call,
      String name,
      List<ExpressionContext> writtenArguments) {
    this.binder = binder;
    this.call = call;
    this.name = name.equals("count_star") ? "count" : name;
    this.writtenArguments = writtenArguments;
  }

  Expression bindCall() {
    if (call.orderBy() != null && call.withinGroup() != null) {
      throw createInvalid(call, "ORDER BY in the arguments and WITHIN GROUP exclude each other");
    }
    if (call.nullTreatment().size() > 1) {
      throw createInvalid(call, "A call accepts only one IGNORE NULLS or RESPECT NULLS clause");
    }

    Optional<Expression> dialectCall =
        binder.getState().getQueryRules().bindAggregate(binder, call);
    if (dialectCall.isPresent()) {
      return dialectCall.get();
    }
    if (name.equals("json_group_array")) {
      return resolveCall(
          "to_json", new FunctionBinder(binder, call, "list", writtenArguments).bindCall());
    }
    ExpressionsContext fractions =
        isQuantile() && !writtenArguments.isEmpty()
            ? Syntax.findListElements(writtenArguments.getLast())
            : null;
    if (fractions != null) {
      List<ExpressionContext> values = writtenArguments.subList(0, writtenArguments.size() - 1);
      List<Expression> quantiles =
          Lists.map(
              fractions.expression(),
              fraction ->
                  new FunctionBinder(binder, call, name, concatenate(values, List.of(fraction)))
                      .bindCall());
      return Decorrelator.applyGuard(
          resolveCall("is_not_null", quantiles.getFirst()), resolveCall("list_value", quantiles));
    }
    boolean isAggregate = AggregateFunctions.isAggregate(name);
    if (!isAggregate && !WindowFunctions.isWindowFunction(name)) {
      return bindScalarCall();
    }
    if (call.over() != null) {
      return bindWindowCall();
    }
    if (!isAggregate || !call.nullTreatment().isEmpty()) {
      throw createInvalid(call, "This call of %s requires an OVER clause".formatted(name));
    }
    return bindAggregateCall();
  }

  static void rejectAggregateClauses(FunctionCallContext call) {
    if (Stream.of(
            call.DISTINCT(),
            call.orderBy(),
            call.withinGroup(),
            call.filterClause(),
            call.nullTreatment(0),
            call.over())
        .anyMatch(Objects::nonNull)) {
      throw createInvalid(
          call,
          "DISTINCT, ORDER BY, FILTER and OVER do not apply to the scalar function "
              + Syntax.getLowerCaseIdentifier(call.functionName()));
    }
  }

  private Expression bindScalarCall() {
    boolean isGrouping = name.equals("grouping") || name.equals("grouping_id");
    Optional<Expression> currentTime =
        Constants.findCurrentTime(name, binder.getState().getSubmissionTime())
            .filter(_ -> call.arguments() == null);
    if (!isGrouping && currentTime.isEmpty() && !FunctionRegistry.isFunction(name)) {
      throw createUnknownFunctionError();
    }
    rejectAggregateClauses(call);
    if (!isGrouping) {
      return currentTime.orElseGet(
          () -> resolveCall(name, Lists.map(writtenArguments, binder::bindExpression)));
    }
    List<Expression> arguments = Lists.map(writtenArguments, binder::bindExpression);
    if (arguments.isEmpty() || arguments.size() >= Long.SIZE) {
      throw createInvalid(call, "GROUPING requires 1 to 63 arguments");
    }
    return deferGrouping(binder, arguments, call);
  }

  private SqlException createUnknownFunctionError() {

    if (name.equals("columns")) {
      return createUnsupported(call, "The expression " + name + "(...)");
    }
    return createInvalid(
        call, Suggestions.describeUnknownName("Function", name, streamFunctionNames()));
  }

  private Expression bindAggregateCall() {
    ExpressionBinder inputBinder = binder.withUngroupedInput();
    List<SortExpression> orderBy = WindowBinder.bindSortItems(inputBinder, getOrderBy());
    return encodeChoices(
        bindArguments(inputBinder, orderBy),
        orderBy,
        (arguments, keys) ->
            deferAggregate(arguments, keys, call.DISTINCT() != null, bindFilter(inputBinder)));
  }

  /**
   * Applies {@code deferrer} so that a function that only compares and selects its arguments sees
   * their nanoseconds. See {@link NanosecondRange}.
   */
  private Expression encodeChoices(
      List<Expression> arguments,
      List<SortExpression> orderBy,
      BiFunction<List<Expression>, List<SortExpression>, Expression> deferrer) {
    List<SortExpression> encodedKeys = Lists.map(orderBy, SortExpression::encodeChoice);
    if (!COMPARING_FUNCTION.matcher(name).matches()) {
      // The keys of a DISTINCT call must be among its arguments.
      return deferrer.apply(arguments, call.DISTINCT() == null ? encodedKeys : orderBy);
    }
    List<Expression> values = new ArrayList<>(Lists.map(arguments, NanosecondRange::encodeChoice));
    if (arguments.isEmpty() || !NanosecondRange.dropsNanoseconds(arguments.getFirst())) {
      return deferrer.apply(hasDefaultValue(arguments) ? arguments : values, encodedKeys);
    }
    if (hasDefaultValue(arguments)) {
      values.set(2, NanosecondRange.convertToEpochNanoseconds(arguments.getLast()));
    }
    Expression result = deferrer.apply(values, encodedKeys);
    return result.type().equals(Type.HUGEINT) ? NanosecondRange.decodeChoice(result) : result;
  }

  /**
   * Defers the function with arguments and options that the caller has bound. Only ORDER BY and
   * OVER come from the syntax.
   */
  Expression deferBoundCall(
      List<Expression> arguments,
      boolean hasDistinct,
      boolean ignoresNulls,
      @Nullable Expression filter) {
    List<SortExpression> orderBy = WindowBinder.bindSortItems(binder, getOrderBy());
    if (name.equals("mode") && !orderBy.isEmpty()) {
      validateModeOrder(arguments.getFirst(), orderBy.getFirst());
    }
    if (call.over() != null) {
      if (orderBy.isEmpty()
          && !hasDistinct
          && !hasGroupBy()
          && name.matches("first|last|list|string_agg")
          && new WindowBinder(binder).bindWindow(call.over()).isWholePartition()) {
        orderBy = Lists.map(binder.getScope().getInput().ordering(), SortExpression::of);
      }
      return encodeChoices(
          arguments,
          orderBy,
          (values, keys) -> deferWindow(values, keys, hasDistinct, ignoresNulls, filter));
    } else if (!AggregateFunctions.isAggregate(name)) {
      throw createInvalid(call, "This call of %s requires an OVER clause".formatted(name));
    }
    return encodeChoices(
        arguments, orderBy, (values, keys) -> deferAggregate(values, keys, hasDistinct, filter));
  }

  /**
   * Returns whether the block of the call has a GROUP BY, which discards the order of its input.
   */
  private boolean hasGroupBy() {
    ParserRuleContext block = call;
    while (block != null && !(block instanceof SelectContext)) {
      block = block.getParent();
    }
    return block instanceof SelectContext select && select.groupBy() != null;
  }

  static Expression deferGrouping(
      ExpressionBinder binder, List<Expression> arguments, ParserRuleContext syntax) {
    var value = new GroupingValue(arguments);
    return binder
        .getScope()
        .deferValue(
            value, value, binder.getState().getColumnFactory().createColumn(Type.BIGINT), syntax);
  }

  private Expression deferAggregate(
      List<Expression> values,
      List<SortExpression> orderBy,
      boolean hasDistinct,
      @Nullable Expression filter) {
    AggregateFunction function = AggregateFunctions.resolve(name, getTypes(values));
    if (hasDistinct && collectsIntervals(function.handle(), values)) {
      List<SortExpression> keys = orderBy;
      return collectDistinctValues(
          values.getFirst(), rows -> deferAggregate(rows, keys, /* hasDistinct= */ false, filter));
    }
    List<Expression> arguments = coerceArguments(values, function.argumentTypes());

    // An aggregate of only outer columns belongs to the block that provides them.
    Set<Column> columns =
        Stream.of(
                arguments.stream(),
                orderBy.stream().map(SortExpression::value),
                Stream.ofNullable(filter))
            .flatMap(Function.identity())
            .flatMap(expression -> Expressions.findColumns(expression).stream())
            .collect(Collectors.toSet());
    Scope owner = binder.getScope().findOwner(columns).orElse(binder.getScope());
    if (orderBy.isEmpty() && !function.requiresValueOrder()) {
      orderBy =
          owner.getInput().ordering().stream()
              .map(SortExpression::of)
              .filter(_ -> !hasDistinct)
              .toList();
    }
    boolean isDistinct = hasDistinct && !function.ignoresDuplicates();
    if (isDistinct) {
      validateDistinctCall(function);
    }
    return deferCall(
        owner,
        new AggregateValue(
            function.handle(),
            arguments,
            isDistinct,
            filter,
            function.isOrderSensitive() ? orderBy : List.of()),
        arguments,
        function.resultType());
  }

  private static boolean collectsIntervals(WindowHandle function, List<Expression> arguments) {
    return function == AggregateHandle.LIST
        && arguments.getFirst().type().containsType(Type::isInterval);
  }

  /**
   * Unlike a DISTINCT aggregate, {@code list_distinct} returns its elements unchanged. It drops
   * NULL, so {@code collector} receives each value in a struct.
   */
  private static Expression collectDistinctValues(
      Expression value, Function<List<Expression>, Expression> collector) {
    Expression rows =
        collector.apply(
            List.of(NestedValueBinder.createStruct(List.of(NamedColumn.of("value", value)))));
    return Closures.applyToElements(
        Closure.Kind.LIST_TRANSFORM,
        resolveCall("list_distinct", rows),
        row -> NestedValueBinder.selectField(row, "value"));
  }

  /** Deduplication normalizes intervals, so it would turn 40 days into 1 month 10 days. */
  private void validateDistinctCall(AggregateFunction function) {
    if (!function.ignoresDuplicates() && function.resultType().containsType(Type::isInterval)) {
      throw createUnsupported(call, name + "(DISTINCT INTERVAL)");
    }
  }

  private Expression bindWindowCall() {
    List<SortExpression> orderBy = WindowBinder.bindSortItems(binder, getOrderBy());

    boolean ignoresNulls =
        call.nullTreatment().stream().anyMatch(treatment -> treatment.IGNORE() != null);
    return encodeChoices(
        bindArguments(binder, orderBy),
        orderBy,
        (arguments, keys) ->
            deferWindow(
                arguments, keys, call.DISTINCT() != null, ignoresNulls, bindFilter(binder)));
  }

  private Expression deferWindow(
      List<Expression> arguments,
      List<SortExpression> orderBy,
      boolean hasDistinct,
      boolean ignoresNulls,
      @Nullable Expression filter) {
    WindowFunction function = WindowFunctions.resolve(name, getTypes(arguments));
    if (ignoresNulls && !function.acceptsIgnoreNulls()) {
      throw createInvalid(call, "IGNORE NULLS does not apply to " + name);
    }
    if (function.kind() != null && (hasDistinct || filter != null)) {
      throw createInvalid(call, "DISTINCT and FILTER do not apply to the window function " + name);
    }
    if (hasDistinct && collectsIntervals(function.handle(), arguments)) {
      return collectDistinctValues(
          arguments.getFirst(),
          rows -> deferWindow(rows, orderBy, /* hasDistinct= */ false, ignoresNulls, filter));
    }
    if (hasDistinct && function.handle() instanceof AggregateHandle aggregate) {
      validateDistinctCall(AggregateFunctions.resolve(aggregate, function.argumentTypes()));
    }
    WindowBinder.BoundWindow window = new WindowBinder(binder).bindWindow(call.over());
    if (!function.usesFrame()
        && window.order().orderBy().isEmpty()
        && binder.getState().getQueryRules().rejectsAmbiguity()) {
      throw createInvalid(call, "The window of %s requires ORDER BY".formatted(name));
    }
    if (!orderBy.isEmpty() && !ordersByValue()) {
      if (!function.usesFrame() || !window.isWholePartition()) {
        throw createUnsupported(
            call,
            "ORDER BY in the arguments of a ranking function or with an ordered or framed window");
      }
      if (function.handle().displayName().startsWith("arg_")) {
        throw createUnsupported(
            call, "ORDER BY in the arguments of " + name + " with an OVER clause");
      }
      if (hasDistinct
          && STRING_AGGREGATES.contains(name)
          && !orderBy.getFirst().value().type().equals(Type.VARCHAR)) {
        return joinDistinctValues(
            coerceArguments(arguments, function.argumentTypes()), orderBy.getFirst(), filter);
      }
      window = window.withRowOrder(orderBy);
    }
    var value =
        new WindowValue(
            function.handle(),
            coerceArguments(arguments, function.argumentTypes()),
            hasDistinct,
            ignoresNulls,
            filter,
            window.order(),
            window.frame());
    return deferCall(binder.getScope(), value, value.arguments(), function.resultType());
  }

  /**
   * A window orders distinct values only by themselves, so this collects them before their
   * conversion to text.
   */
  private Expression joinDistinctValues(
      List<Expression> arguments, SortExpression key, @Nullable Expression filter) {
    if (!arguments
        .getFirst()
        .equals(binder.getState().getDialect().coerce(key.value(), Type.VARCHAR))) {
      throw createUnsupported(
          call, "With DISTINCT and OVER, ordering by anything but the argument");
    }
    Expression isIncluded =
        Expressions.createAnd(
            concatenate(
                Expressions.splitConjuncts(filter),
                List.of(resolveCall("is_not_null", key.value()))));
    Expression values =
        new FunctionBinder(binder, call, "list", List.of())
            .deferWindow(
                List.of(key.value()),
                List.of(key),
                /* hasDistinct= */ true,
                /* ignoresNulls= */ false,
                isIncluded);
    Expression texts = binder.getState().getDialect().coerce(values, new ListType(Type.VARCHAR));
    return resolveCall(
        "array_to_string",
        texts,
        arguments.size() > 1 ? arguments.getLast() : Literal.of(Type.VARCHAR, ","));
  }

  private List<Expression> bindArguments(
      ExpressionBinder argumentBinder, List<SortExpression> orderBy) {
    List<Expression> arguments = new ArrayList<>();
    for (ExpressionContext argument : writtenArguments) {

      arguments.add(
          isNumericArgument(name, arguments.size())
              ? argumentBinder.bindNumericOperand(argument)
              : argumentBinder.bindExpression(argument));
    }
    if (isOrderedSetCall()) {
      if (orderBy.size() != 1) {
        throw createInvalid(call, "WITHIN GROUP of %s requires one ORDER BY item".formatted(name));
      }
      arguments.addFirst(orderBy.getFirst().value());
    }
    if (isQuantile() && arguments.size() == 2) {
      arguments.set(1, applyQuantileOrder(arguments.getLast(), orderBy));
    } else if (!orderBy.isEmpty() && name.equals("mode") && arguments.size() == 1) {
      validateModeOrder(arguments.getFirst(), orderBy.getFirst());
    }
    boolean countsAllRows =
        name.equals("count")
            && call.DISTINCT() == null
            && arguments.size() == 1
            && arguments.getFirst() instanceof Literal literal
            && !literal.isNull();
    return countsAllRows ? List.of() : arguments;
  }

  /** Offsets and fractions are numbers; separators and default values are not. */
  static boolean isNumericArgument(String name, int index) {
    return index < 2
        && !STRING_AGGREGATES.contains(name)
        && !(index == 0 && VALUE_SELECTOR.matcher(name).matches());
  }

  private boolean isQuantile() {
    return name.contains("quantile") || name.startsWith("percentile_");
  }

  /** Returns {@code fraction} with a negative sign if {@code orderBy} is descending. */
  private Expression applyQuantileOrder(Expression fraction, List<SortExpression> orderBy) {
    if (orderBy.size() > 1) {
      throw createInvalid(call, name + " accepts only one ORDER BY item");
    }
    Literal constant =
        Constants.evaluateConstant(
            binder.getState().getDialect(), fraction, Type.DOUBLE, "The parameter of " + name);
    if (!(constant.getValue() instanceof Double value)
        || !(value >= (orderBy.isEmpty() ? -1 : 0) && value <= 1)) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT, "A quantile fraction must be between 0 and 1: " + constant);
    }
    return !orderBy.isEmpty() && orderBy.getFirst().isDescending()
        ? Literal.of(Type.DOUBLE, -value)
        : constant;
  }

  /** The order decides ties, and {@code mode} can resolve them only by value. */
  private void validateModeOrder(Expression value, SortExpression key) {
    if (!key.value().equals(value)) {
      throw createUnsupported(call, "Ordering mode by anything but its argument");
    }
    if (key.isDescending() && call.over() != null) {
      throw createUnsupported(call, "Descending order in mode with an OVER clause");
    }
  }

  private boolean isOrderedSetCall() {
    return call.withinGroup() != null && ordersByValue();
  }

  private boolean ordersByValue() {
    return name.equals("mode") || isQuantile();
  }

  private List<Expression> coerceArguments(List<Expression> arguments, List<Type> types) {
    List<Expression> coercedArguments = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      Expression argument = arguments.get(index);
      boolean requiresConstant =
          index > 0
              && AggregateFunctions.isAggregate(name)
              && AggregateFunctions.resolve(name, types).requiresConstant(index);
      coercedArguments.add(
          requiresConstant || argument instanceof Literal
              ? Constants.evaluateConstant(
                  binder.getState().getDialect(),
                  argument,
                  types.get(index),
                  "The parameter of " + name)
              : TypeCoercion.coerce(argument, types.get(index)));
    }
    return coercedArguments;
  }

  private @Nullable OrderByContext getOrderBy() {
    return call.withinGroup() != null ? call.withinGroup().orderBy() : call.orderBy();
  }

  private @Nullable Expression bindFilter(ExpressionBinder conditionBinder) {
    return call.filterClause() == null
        ? null
        : conditionBinder.bindCondition(call.filterClause().expression());
  }

  private Column deferCall(
      Scope owner, DeferredValue value, List<Expression> arguments, Type type) {
    Column output =
        owner.deferValue(
            value, value, binder.getState().getColumnFactory().createColumn(type), call);
    if (type.equals(Type.VARCHAR) && VALUE_SELECTOR.matcher(name).matches()) {
      binder
          .getState()
          .getParameters()
          .getOrigins()
          .addSelection(
              output,
              hasDefaultValue(arguments)
                  ? List.of(arguments.getFirst(), arguments.getLast())
                  : arguments.subList(0, 1),
              name.matches("min|max|mode"));
    }
    return output;
  }

  private boolean hasDefaultValue(List<Expression> arguments) {
    return name.matches("lag|lead") && arguments.size() == 3;
  }

  private static List<Type> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  private static Stream<String> streamFunctionNames() {
    return Stream.concat(
        FunctionRegistry.listNames().stream(),
        concatenate(AggregateFunctions.listDescriptions(), WindowFunctions.listDescriptions())
            .stream()
            .flatMap(description -> description.names().stream()));
  }
}
