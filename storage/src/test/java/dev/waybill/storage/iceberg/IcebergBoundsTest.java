package dev.waybill.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.storage.lake.MappedColumn;
import dev.waybill.storage.table.ColumnBounds;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class IcebergBoundsTest {
  private static Stream<Arguments> listRoundedBounds() {
    Instant second = Instant.ofEpochSecond(1);
    String prefix = "a".repeat(32);
    return Stream.of(
        Arguments.of(
            Types.TimestampType.withZone(),
            1_000_000L,
            second.plusNanos(999_000),
            second.plusMillis(1)),
        Arguments.of(
            Types.TimestampType.withoutZone(),
            -1000L,
            LocalDateTime.parse("1969-12-31T23:59:59.999999"),
            LocalDateTime.parse("1970-01-01T00:00")),
        Arguments.of(
            Types.TimestampNanoType.withoutZone(),
            0L,
            LocalDateTime.parse("1970-01-01T00:00:00.000999999"),
            LocalDateTime.parse("1970-01-01T00:00:00.001")),
        Arguments.of(Types.StringType.get(), prefix, prefix + "z", "b"),
        Arguments.of(Types.StringType.get(), "a\u007F", "a\u00E9", "b"),
        Arguments.of(Types.StringType.get(), "a\uFFFD", "a\uD83D\uDE00", "b"),
        Arguments.of(
            Types.DecimalType.of(18, 0),
            new BigDecimal("123456789012345660"),
            new BigDecimal("123456789012345667"),
            new BigDecimal("123456789012346000")),
        Arguments.of(
            Types.DecimalType.of(38, 0),
            new BigDecimal("9".repeat(38)).negate(),
            new BigDecimal("9".repeat(38)).negate(),
            BigDecimal.ZERO));
  }

  @ParameterizedTest
  @MethodSource("listRoundedBounds")
  void coversTheValuesThatABoundMayStandFor(
      org.apache.iceberg.types.Type type, Object bound, Object covered, Object excluded) {
    Map<Integer, ByteBuffer> encoded = Map.of(1, Conversions.toByteBuffer(type, bound));
    var file =
        DataFiles.builder(PartitionSpec.unpartitioned())
            .withPath("a.parquet")
            .withFileSizeInBytes(1)
            .withMetrics(new Metrics(2L, null, null, null, null, encoded, encoded))
            .build();
    Type sqlType = IcebergTypes.toSqlType(type).orElseThrow();

    ColumnBounds bounds =
        IcebergBounds.readMetrics(
            file, new MappedColumn("c", 1, sqlType, List.of(), List.of(), null), type);

    assertThat(bounds.mayOverlap(covered, covered)).isTrue();
    assertThat(bounds.mayOverlap(excluded, excluded)).isFalse();
  }
}
