package dev.waybill.function.aggregate;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link Statistic} of the DOUBLE arguments {@code (x)} or {@code (y, x)} from exact
 * sums of their exact products. Central moments are differences of these sums. They are evaluated
 * in unlimited precision and rounded afterwards, so a mean far from zero causes no cancellation
 * error.
 */
final class MomentAccumulator extends CompositeAccumulator {
  /** A product of the arguments. Each constant follows its factors, and the right one is X or Y. */
  enum Term {
    X(null, null),
    Y(null, null),
    XX(X, X),
    YY(Y, Y),
    XY(X, Y),
    XXX(XX, X),
    XXXX(XXX, X);

    private final @Nullable Term leftFactor;
    private final @Nullable Term rightFactor;

    Term(@Nullable Term leftFactor, @Nullable Term rightFactor) {
      this.leftFactor = leftFactor;
      this.rightFactor = rightFactor;
    }
  }

  /**
   * One of the doubles whose exact sum is a term. A product has two for each addend of its left
   * factor: the rounded product and its rounding error.
   */
  private final class Addend {
    final DoubleSumAccumulator sums = addComponent(new DoubleSumAccumulator());
    final LongScratch scratch = new LongScratch();
    long[] values = new long[0];

    long[] allocateValues(int rowCount) {
      values = scratch.getArray(rowCount);
      return values;
    }
  }

  private static final double MAX_EXACT_INTEGER = 0x1p53;

  private final Statistic statistic;
  private final CountAccumulator counts = addComponent(new CountAccumulator());
  private final Map<Term, List<Addend>> addendsByTerm = new EnumMap<>(Term.class);
  private final ExactNumber addendSum = new ExactNumber();
  private final ExactNumber factor = new ExactNumber();
  private final ExactNumber polynomial = new ExactNumber();
  private final NullCombiner nullCombiner = new NullCombiner();
  private ExactNumber monomial = new ExactNumber();
  private ExactNumber nextMonomial = new ExactNumber();
  private int currentGroupId;

  MomentAccumulator(Statistic statistic) {
    super(Type.DOUBLE);
    this.statistic = statistic;
    for (Term term : statistic.getTerms()) {
      int addendCount = term.leftFactor == null ? 1 : 2 * getAddends(term.leftFactor).size();
      addendsByTerm.put(term, Stream.generate(Addend::new).limit(addendCount).toList());
    }
  }

  /** Returns the row count of the group whose result is being computed. */
  long getCount() {
    return counts.getCount(currentGroupId);
  }

  /** Returns the mean of X or Y. */
  double getMean(Term argument) {
    return getAddends(argument).getFirst().sums.getSum(currentGroupId) / getCount();
  }

  /** Returns the sum of {@code product} over the deviations of the arguments from their means. */
  double getCentralSum(Term product) {
    double count = (double) getCount();
    polynomial.clear();
    return switch (product) {
      case XXX -> {
        addMonomial(1, 2, Term.XXX);
        addMonomial(-3, 1, Term.XX, Term.X);
        addMonomial(2, 0, Term.X, Term.X, Term.X);
        yield polynomial.divideBy(count * count);
      }
      case XXXX -> {
        addMonomial(1, 3, Term.XXXX);
        addMonomial(-4, 2, Term.XXX, Term.X);
        addMonomial(6, 1, Term.XX, Term.X, Term.X);
        addMonomial(-3, 0, Term.X, Term.X, Term.X, Term.X);
        yield polynomial.divideBy(count * count * count);
      }
      default -> {
        double centralSum = computeIntegerNumerator(product, count) / count;
        if (Double.isNaN(centralSum)) {
          addMonomial(1, 1, product);
          addMonomial(-1, 0, product.leftFactor, product.rightFactor);
          centralSum = polynomial.divideBy(count);
        }
        // A square that underflows can make the difference negative.
        yield product.leftFactor == product.rightFactor ? Math.max(0, centralSum) : centralSum;
      }
    };
  }

  /** Returns the intercept of the least-squares line, given the central sum of XX. */
  double getIntercept(double centralSquareSum) {
    polynomial.clear();
    addMonomial(1, 0, Term.Y, Term.XX);
    addMonomial(-1, 0, Term.X, Term.XY);
    return polynomial.divideBy(centralSquareSum) / getCount();
  }

  @Override
  Vector[] getComponentArguments(Vector[] arguments, int rowCount) {
    var x = (LongVector) arguments[arguments.length - 1];
    var y = (LongVector) arguments[0];
    boolean[] nulls = nullCombiner.combineNulls(arguments, rowCount);
    List<Vector> inputs = new ArrayList<>();
    inputs.add(new LongVector(x.values(), nulls));
    addendsByTerm.forEach((term, addends) -> {
      if (term.leftFactor == null) {
        addends.getFirst().values = term == Term.X ? x.values() : y.values();
      }
      for (int index = 0; index < addends.size() / 2; index++) {
        multiplyValues(
            getAddends(term.leftFactor).get(index).values,
            getAddends(term.rightFactor).getFirst().values,
            addends.get(2 * index).allocateValues(rowCount),
            addends.get(2 * index + 1).allocateValues(rowCount),
            rowCount);
      }
      addends.forEach(addend -> inputs.add(new LongVector(addend.values, nulls)));
    });
    return inputs.toArray(Vector[]::new);
  }

  @Override
  void appendResult(int groupId, VectorBuilder output) {
    currentGroupId = groupId;
    OptionalDouble result = statistic.computeResult(this);
    if (result.isPresent()) {
      ((LongVectorBuilder) output).appendLong(Double.doubleToLongBits(result.getAsDouble()));
    } else {
      output.appendNull();
    }
  }

  /**
   * Returns {@code count * sum(x * y) - sum(x) * sum(y)}, rounded once, if the sums are integers
   * whose products are exact doubles. Otherwise returns NaN.
   */
  private double computeIntegerNumerator(Term product, double count) {
    double minuend = count * getIntegerSum(product);
    double subtrahend = getIntegerSum(product.leftFactor) * getIntegerSum(product.rightFactor);
    // Adding 0.0 replaces -0.0.
    return Math.max(Math.abs(minuend), Math.abs(subtrahend)) < MAX_EXACT_INTEGER
        ? minuend - subtrahend + 0.0
        : Double.NaN;
  }

  /** Returns the sum of {@code term} if it is an integer that needed no rounding, or NaN. */
  private double getIntegerSum(@Nullable Term term) {
    List<Addend> addends = getAddends(term);
    double sum = addends.getFirst().sums.getUnroundedSum(currentGroupId);
    boolean hasError =
        addends.size() > 1 && addends.get(1).sums.getUnroundedSum(currentGroupId) != 0;
    return !hasError && sum == Math.rint(sum) ? sum : Double.NaN;
  }

  /** Adds {@code coefficient * count^countExponent}, times the sum of each of {@code terms}. */
  private void addMonomial(int coefficient, int countExponent, @Nullable Term... terms) {
    monomial.clear();
    monomial.addScaled(coefficient, 0);
    factor.clear();
    factor.addScaled(getCount(), 0);
    for (int index = 0; index < countExponent; index++) {
      multiplyMonomialByFactor();
    }
    for (Term term : terms) {
      factor.clear();
      for (Addend addend : getAddends(term)) {
        factor.addNumber(addend.sums.getExactSum(currentGroupId, addendSum));
      }
      multiplyMonomialByFactor();
    }
    polynomial.addNumber(monomial);
  }

  private void multiplyMonomialByFactor() {
    ExactNumber product = nextMonomial;
    product.clear();
    product.addProduct(monomial, factor);
    nextMonomial = monomial;
    monomial = product;
  }

  private List<Addend> getAddends(@Nullable Term term) {
    return Objects.requireNonNull(addendsByTerm.get(term));
  }

  private static void multiplyValues(
      long[] left, long[] right, long[] products, long[] errors, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      double leftValue = longBitsToDouble(left[row]);
      double rightValue = longBitsToDouble(right[row]);
      double product = leftValue * rightValue;
      products[row] = doubleToRawLongBits(product);
      errors[row] = doubleToRawLongBits(Math.fma(leftValue, rightValue, -product));
    }
  }
}
