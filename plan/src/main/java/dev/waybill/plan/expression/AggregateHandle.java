package dev.waybill.plan.expression;

import java.util.Locale;
import java.util.Set;

/**
 * A resolved aggregate function, with the properties of all its overloads. A constant has the
 * canonical name of its function.
 */
public enum AggregateHandle implements WindowHandle {
  COUNT(Trait.ZERO_ON_EMPTY_INPUT),
  COUNT_IF,
  APPROX_COUNT_DISTINCT(Trait.ZERO_ON_EMPTY_INPUT, Trait.IGNORES_DUPLICATES),
  SUM,
  FSUM,
  AVG,
  BOOL_AND(Trait.IGNORES_DUPLICATES),
  BOOL_OR(Trait.IGNORES_DUPLICATES),
  BIT_AND(Trait.IGNORES_DUPLICATES),
  BIT_OR(Trait.IGNORES_DUPLICATES),
  BIT_XOR,
  MIN(Trait.IGNORES_DUPLICATES),
  MAX(Trait.IGNORES_DUPLICATES),
  ANY_VALUE(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES),
  FIRST(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES, Trait.READS_NULLS),
  LAST(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES, Trait.READS_NULLS),
  ARG_MIN(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES),
  ARG_MAX(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES),
  ARG_MIN_NULL(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES, Trait.READS_NULLS),
  ARG_MAX_NULL(Trait.ORDER_SENSITIVE, Trait.IGNORES_DUPLICATES, Trait.READS_NULLS),
  VAR_SAMP(Trait.REJECTS_VALUES),
  STDDEV_SAMP(Trait.REJECTS_VALUES),
  VAR_POP(Trait.REJECTS_VALUES),
  STDDEV_POP(Trait.REJECTS_VALUES),
  SEM(Trait.REJECTS_VALUES),
  SKEWNESS(Trait.REJECTS_VALUES),
  KURTOSIS(Trait.REJECTS_VALUES),
  KURTOSIS_POP(Trait.REJECTS_VALUES),
  COVAR_SAMP(Trait.REJECTS_VALUES),
  COVAR_POP(Trait.REJECTS_VALUES),
  CORR(Trait.REJECTS_VALUES),
  REGR_SLOPE(Trait.REJECTS_VALUES),
  REGR_INTERCEPT(Trait.REJECTS_VALUES),
  REGR_R2(Trait.REJECTS_VALUES),
  REGR_AVGX,
  REGR_AVGY,
  REGR_SXX(Trait.REJECTS_VALUES),
  REGR_SYY(Trait.REJECTS_VALUES),
  REGR_SXY(Trait.REJECTS_VALUES),
  REGR_COUNT(Trait.ZERO_ON_EMPTY_INPUT),
  STRING_AGG(Trait.ORDER_SENSITIVE, Trait.CONSTANT_PARAMETER),
  LIST(Trait.ORDER_SENSITIVE, Trait.READS_NULLS),
  MEDIAN(Trait.REQUIRES_VALUE_ORDER),
  QUANTILE_CONT(Trait.REQUIRES_VALUE_ORDER, Trait.CONSTANT_PARAMETER),
  QUANTILE_DISC(Trait.REQUIRES_VALUE_ORDER, Trait.CONSTANT_PARAMETER),
  MAD(Trait.REQUIRES_VALUE_ORDER),
  MODE(Trait.REQUIRES_VALUE_ORDER, Trait.ORDER_SENSITIVE),
  ENTROPY(Trait.REQUIRES_VALUE_ORDER, Trait.ZERO_ON_EMPTY_INPUT),
  PRODUCT(Trait.REQUIRES_VALUE_ORDER),
  GEOMETRIC_MEAN(Trait.REJECTS_VALUES, Trait.REQUIRES_VALUE_ORDER),
  TRY_SUM,
  HLL_SKETCH_AGG(Trait.IGNORES_DUPLICATES, Trait.REJECTS_VALUES),
  HLL_UNION_AGG(Trait.IGNORES_DUPLICATES, Trait.REJECTS_VALUES);

  /** A property that decides which rewrites and algorithms are valid. */
  public enum Trait {
    /** ORDER BY affects the result. */
    ORDER_SENSITIVE,
    /** DISTINCT has no effect. */
    IGNORES_DUPLICATES,
    /** The result for no rows is 0 instead of NULL. */
    ZERO_ON_EMPTY_INPUT,
    /** A row with a NULL argument can affect the result. */
    READS_NULLS,
    /** Some argument values, such as NaN, cause an error. */
    REJECTS_VALUES,
    /** The arguments after the first must be constant. */
    CONSTANT_PARAMETER,
    /** The rows must be sorted by the first argument. */
    REQUIRES_VALUE_ORDER
  }

  @SuppressWarnings("ImmutableEnumChecker") // Set.of returns an immutable set.
  private final Set<Trait> traits;

  AggregateHandle(Trait... traits) {
    this.traits = Set.of(traits);
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  @Override
  public String displayName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
