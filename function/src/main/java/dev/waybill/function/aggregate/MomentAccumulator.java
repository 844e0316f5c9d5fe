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
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link Statistic} of the DOUBLE arguments {@code (x)} or {@code (y, x)} from exact
 * sums of their products. Second central moments are derived exactly, so they have no cancellation
 * error.
 */
final class MomentAccumulator extends CompositeAccumulator {
  /** A product of the arguments. Each constant follows its factors. */
  enum Term {
    X(null, null),
    Y(null, null),
    XX(X, X),
    YY(Y, Y),
    XY(X, Y),
    XXX(XX, X),
    XXXX(XX, XX);

    private final @Nullable Term leftFactor;
    private final @Nullable Term rightFactor;

    Term(@Nullable Term leftFactor, @Nullable Term rightFactor) {
      this.leftFactor = leftFactor;
      this.rightFactor = rightFactor;
    }
  }

  /** The sums of the rounded values of a term and, for a product, of their rounding errors. */
  private final class TermSum {
    final Term term;
    final DoubleSumAccumulator roundedSums = addComponent(new DoubleSumAccumulator());
    final @Nullable DoubleSumAccumulator errorSums;
    final LongScratch productScratch = new LongScratch();
    final LongScratch errorScratch = new LongScratch();
    long[] values = new long[0];

    TermSum(Term term) {
      this.term = term;
      errorSums = term.leftFactor == null ? null : addComponent(new DoubleSumAccumulator());
    }
  }

  private final Statistic statistic;
  private final CountAccumulator counts = addComponent(new CountAccumulator());
  private final Map<Term, TermSum> termSums = new EnumMap<>(Term.class);
  private final ExactNumber leftFactor = new ExactNumber();
  private final ExactNumber rightFactor = new ExactNumber();
  private final ExactNumber difference = new ExactNumber();
  private final NullCombiner nullCombiner = new NullCombiner();
  private int currentGroupId;

  MomentAccumulator(Statistic statistic) {
    super(Type.DOUBLE);
    this.statistic = statistic;
    for (Term term : statistic.getTerms()) {
      termSums.put(term, new TermSum(term));
    }
  }

  /** Returns the row count of the group whose result is being computed. */
  long getCount() {
    return counts.getCount(currentGroupId);
  }

  double getMean(Term term) {
    return getTermSum(term).roundedSums.getSum(currentGroupId) / getCount();
  }

  /** Returns the sum of the products of the deviations of the two factors from their means. */
  double getCentralSum(Term product) {
    TermSum productSum = getTermSum(product);
    difference.clear();
    leftFactor.clear();
    leftFactor.addScaled(getCount(), 0);
    difference.addProduct(
        1, leftFactor, productSum.roundedSums.getExactSum(currentGroupId, rightFactor));
    difference.addProduct(
        1,
        leftFactor,
        Objects.requireNonNull(productSum.errorSums).getExactSum(currentGroupId, rightFactor));
    difference.addProduct(
        -1,
        getTermSum(product.leftFactor).roundedSums.getExactSum(currentGroupId, leftFactor),
        getTermSum(product.rightFactor).roundedSums.getExactSum(currentGroupId, rightFactor));
    double centralSum = difference.toDouble() / getCount();
    // A square that underflows can make the difference negative.
    return product.leftFactor == product.rightFactor ? Math.max(0, centralSum) : centralSum;
  }

  @Override
  Vector[] getComponentArguments(Vector[] arguments, int rowCount) {
    var x = (LongVector) arguments[arguments.length - 1];
    var y = (LongVector) arguments[0];
    boolean[] nulls = nullCombiner.combineNulls(arguments, rowCount);
    List<Vector> inputs = new ArrayList<>();
    inputs.add(new LongVector(x.values(), nulls));
    for (TermSum sum : termSums.values()) {
      if (sum.errorSums == null) {
        sum.values = sum.term == Term.X ? x.values() : y.values();
        inputs.add(new LongVector(sum.values, nulls));
      } else {
        sum.values = sum.productScratch.getArray(rowCount);
        long[] errors = sum.errorScratch.getArray(rowCount);
        multiplyValues(
            getTermSum(sum.term.leftFactor).values,
            getTermSum(sum.term.rightFactor).values,
            sum.values,
            errors,
            rowCount);
        inputs.add(new LongVector(sum.values, nulls));
        inputs.add(new LongVector(errors, nulls));
      }
    }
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

  private TermSum getTermSum(@Nullable Term term) {
    return Objects.requireNonNull(termSums.get(term));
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
