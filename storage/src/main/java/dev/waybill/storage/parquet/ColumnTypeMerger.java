package dev.waybill.storage.parquet;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiFunction;

/** Chooses the type of one table column from the types that it has in the table's files. */
public final class ColumnTypeMerger {
  /** The types in which the column has values, each with the first such file. */
  private final Map<Type, String> fileByType = new LinkedHashMap<>();

  private final SequencedSet<Type> typesWithoutValues = new LinkedHashSet<>();
  private final Set<ValueDomain> domains = EnumSet.noneOf(ValueDomain.class);

  public void addColumn(String uri, Type type, ValueDomain domain) {
    domains.add(domain == ValueDomain.UNDECLARED_INT96 ? ValueDomain.UNKNOWN_TIME_RANGE : domain);
    if (domain == ValueDomain.ONLY_NULLS) {
      typesWithoutValues.add(type);
    } else if (domain != ValueDomain.NULL_TYPE) {
      fileByType.putIfAbsent(type, uri);
    }
  }

  public boolean hasNestedType() {
    return fileByType.keySet().stream().anyMatch(Type::isNested);
  }

  /**
   * Returns the table's type.
   *
   * @param conflictErrorFactory creates the error from the descriptions of two incompatible files
   */
  public Type resolveType(BiFunction<String, String, WaybillException> conflictErrorFactory) {
    List<Type> types = List.copyOf(fileByType.keySet());
    if (types.isEmpty() && typesWithoutValues.isEmpty()) {
      return Type.INTEGER;
    }
    Type commonType = types.isEmpty() ? typesWithoutValues.getFirst() : types.getFirst();
    for (Type type : types) {
      Type merged = TypeWidening.findCheckedCommonType(commonType, type);
      if (merged == null) {
        Type other =
            types.stream()
                .filter(candidate -> TypeWidening.findCheckedCommonType(candidate, type) == null)
                .findFirst()
                .orElse(types.getFirst());
        throw conflictErrorFactory.apply(
            other + " in " + fileByType.get(other), type + " in " + fileByType.get(type));
      }
      commonType = merged;
    }
    for (Type type : typesWithoutValues) {
      // pandas gives a column without values the type DOUBLE, whatever it has in other files.
      if (!type.isFloatingPoint() || commonType.isFloatingPoint()) {
        commonType =
            Objects.requireNonNullElse(TypeWidening.findCommonType(commonType, type), commonType);
      }
    }
    return commonType.equals(Type.TIMESTAMP_NS) && requiresMicrosecondRange()
        ? Type.TIMESTAMP
        : commonType;
  }

  /** No type has both nanoseconds and the year 9999, so the statistics decide between them. */
  private boolean requiresMicrosecondRange() {
    return domains.contains(ValueDomain.BEYOND_NANOSECOND_RANGE)
        || (domains.contains(ValueDomain.UNKNOWN_TIME_RANGE)
            && !domains.contains(ValueDomain.FRACTIONAL_MICROSECONDS));
  }
}
