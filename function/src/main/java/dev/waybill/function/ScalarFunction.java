package dev.waybill.function;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.RowFunction;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.function.kernel.WordKernel;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.FunctionHandle;
import dev.waybill.plan.expression.LibraryFunction;
import dev.waybill.plan.expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A function or operator: its overloads, their type rules and their kernels. */
public final class ScalarFunction {
  /** Creates the expression for arguments that have been cast to the parameter types. */
  public interface Binder {
    Expression bindCall(List<Expression> arguments);
  }

  /** Creates a kernel, which may be specialized for the literal arguments of the call. */
  public interface KernelFactory {
    Kernel createKernel(Call call);
  }

  /** {@code factory} is null if {@code binder} expands the call to other functions. */
  private record Overload(Signature signature, Binder binder, @Nullable KernelFactory factory) {}

  private final List<String> names;
  private final String description;
  private final List<Overload> overloads = new ArrayList<>();
  private FunctionHandle handle;
  private @Nullable KernelFactory sharedFactory;
  private List<Integer> validatedIndexes = List.of();
  private boolean readsNanoseconds;
  private Predicate<Call> failureCondition = _ -> true;

  ScalarFunction(FunctionHandle handle, List<String> names, String description) {
    this.handle = handle;
    this.names = names;
    this.description = description;
  }

  /** Returns the canonical name, and then its aliases. */
  public List<String> getNames() {
    return names;
  }

  public String getDescription() {
    return description;
  }

  public List<Signature> listSignatures() {
    return overloads.stream().map(Overload::signature).toList();
  }

  /** Returns whether {@code call} itself can fail, given its types and its constant arguments. */
  public boolean canFail(Call call) {
    return failureCondition.test(call) && !hasConstantParameters(call);
  }

  private boolean hasConstantParameters(Expression call) {
    List<Expression> arguments = call.arguments();
    return !validatedIndexes.isEmpty()
        && validatedIndexes.stream()
            .allMatch(
                index -> index >= arguments.size() || arguments.get(index) instanceof Literal);
  }

  /**
   * Raises the error of an invalid constant parameter, by evaluating {@code call} for a row of
   * zeros.
   */
  private void validateParameters(Call call) {
    Expression folded = Expressions.mapArguments(call, ConstantFolder::foldConstants);
    if (hasConstantParameters(folded)) {
      Expression trial =
          Expressions.mapArguments(
              folded,
              argument ->
                  argument instanceof Literal
                      ? argument
                      : new Literal(argument.type(), /* isNull= */ false, 0, 0, ""));
      var _ = ExpressionCompiler.compileEvaluator(trial, List.of()).evaluate(new Batch(1));
    }
  }

  /** Binds the overload with the cheapest implicit casts, or the first of several such. */
  public Expression resolveCall(List<Expression> arguments) {
    if (readsNanoseconds) {
      for (Expression choice : arguments) {
        if (NanosecondRange.dropsNanoseconds(choice)) {
          return NanosecondRange.applyToChoice(
              choice,
              value ->
                  resolveCall(
                      arguments.stream()
                          .map(argument -> argument.equals(choice) ? value : argument)
                          .toList()));
        }
      }
    }
    Overload best = null;
    int bestCost = Signature.NO_MATCH;
    for (Overload overload : overloads) {
      int cost = overload.signature().computeCost(arguments);
      if (cost < bestCost) {
        best = overload;
        bestCost = cost;
      }
    }
    if (best == null) {
      throw new WaybillException(ErrorCode.INVALID_QUERY, describeMismatch(arguments));
    }
    List<Expression> numbers = best.signature().convertParameters(arguments);
    if (!numbers.equals(arguments)) {
      return resolveCall(numbers);
    }
    Expression bound = best.binder().bindCall(best.signature().coerceArguments(arguments));
    if (!validatedIndexes.isEmpty()
        && best.factory() != null
        && bound instanceof Call call
        && failureCondition.test(call)) {
      validateParameters(call);
    }
    return bound;
  }

  public Kernel createKernel(Call call) {
    if (sharedFactory != null) {
      return sharedFactory.createKernel(call);
    }
    for (Overload overload : overloads) {
      if (overload.factory() != null && overload.signature().matchesExactly(call.arguments())) {
        return overload.factory().createKernel(call);
      }
    }
    throw new IllegalArgumentException("Unresolved call: " + describeMismatch(call.arguments()));
  }

  /** Declares that the function receives NULL arguments and may return a value for them. */
  public ScalarFunction acceptNulls() {
    return declareProperties(false, handle.canFail());
  }

  /** Declares a TIMESTAMP_NS overload, which also receives a {@link NanosecondRange choice}. */
  public ScalarFunction acceptNanoseconds() {
    readsNanoseconds = true;
    return this;
  }

  public ScalarFunction markInfallible() {
    return declareProperties(handle.propagatesNull(), /* canFail= */ false);
  }

  /**
   * Declares that only the pattern, format, unit or zone at {@code argumentIndexes} can be invalid.
   * If those arguments are constant, they are validated when the call is resolved, and no row can
   * fail.
   */
  public ScalarFunction validateOnlyArguments(Integer... argumentIndexes) {
    validatedIndexes = List.of(argumentIndexes);
    return this;
  }

  public ScalarFunction failOnlyIf(Predicate<Call> condition) {
    failureCondition = condition;
    return this;
  }

  /** Adds an overload that is computed row by row. */
  public ScalarFunction addRows(Signature signature, Type resultType, RowFunction function) {
    return addRows(signature, arguments -> createCall(arguments, resultType), function);
  }

  public ScalarFunction addRows(Signature signature, Binder binder, RowFunction function) {
    return addKernel(
        signature, binder, call -> new RowKernel(call, handle.propagatesNull(), function));
  }

  /** Adds an overload that is computed by a {@link WordKernel}. */
  public ScalarFunction addWords(
      Signature signature, Type resultType, LongBinaryOperator operator) {
    return addKernel(signature, resultType, call -> new WordKernel(call, operator));
  }

  public ScalarFunction addKernel(Signature signature, Type resultType, KernelFactory factory) {
    return addKernel(signature, arguments -> createCall(arguments, resultType), factory);
  }

  public ScalarFunction addKernel(Signature signature, Binder binder, KernelFactory factory) {
    overloads.add(new Overload(signature, binder, factory));
    return this;
  }

  /** Adds an overload that expands to other functions. */
  public ScalarFunction addMacro(Signature signature, Binder binder) {
    overloads.add(new Overload(signature, binder, null));
    return this;
  }

  /** Sets the kernel of the calls that the macros create, whose arguments match no signature. */
  public void setSharedKernel(KernelFactory factory) {
    sharedFactory = factory;
  }

  public Call createCall(List<Expression> arguments, Type resultType) {
    return new Call(handle, arguments, resultType);
  }

  private ScalarFunction declareProperties(boolean propagatesNull, boolean canFail) {
    if (!(handle instanceof LibraryFunction)) {
      throw new IllegalStateException("The constant " + handle + " declares its own properties");
    }
    handle = new LibraryFunction(handle.id(), propagatesNull, canFail);
    return this;
  }

  private String describeMismatch(List<Expression> arguments) {
    return "Function %s does not accept (%s); expected %s"
        .formatted(
            names.getFirst(),
            arguments.stream()
                .map(argument -> argument.type().toString())
                .collect(Collectors.joining(", ")),
            listSignatures().stream().map(Signature::toString).collect(Collectors.joining(" or ")));
  }
}
