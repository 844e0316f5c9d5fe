package dev.waybill.shuffle.page;

import dev.waybill.common.type.Type;
import java.util.List;
import java.util.stream.IntStream;

/** The shuffled columns that a reader decodes, with the type of each. */
public record Projection(List<Type> types, List<Integer> columnIndexes) {
  public static Projection ofAllColumns(List<Type> types) {
    return new Projection(types, IntStream.range(0, types.size()).boxed().toList());
  }
}
