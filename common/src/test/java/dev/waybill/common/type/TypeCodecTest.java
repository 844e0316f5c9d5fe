package dev.waybill.common.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TypeCodecTest {
  private static final Type EVENT =
      new StructType(
          List.of(
              new Field("a", new ListType(Type.ofDecimal(12, 2))),
              new Field("b", new MapType(Type.VARCHAR, Type.TIMESTAMP_NS))));

  @ParameterizedTest
  @EnumSource
  void roundTripsEveryKind(TypeKind kind) {
    Type type = createType(kind);

    assertThat(type.kind()).isEqualTo(kind);
    assertThat(TypeCodec.decodeType(TypeCodec.encodeType(type))).isEqualTo(type);
  }

  @Test
  void keepsStoredBytesOfVersion2() {
    var output = new ByteOutput();
    for (TypeKind kind : TypeKind.values()) {
      TypeCodec.writeType(createType(kind), output);
    }

    assertThat(HexFormat.of().formatHex(output.toByteArray()))
        .isEqualTo(
            "20212223242526"
                + "27260a"
                + "28292a2b2c2d2e2f"
                + "3024"
                + "3102016130270c02016232282f"
                + "322823");
  }

  @Test
  void distinguishesHugeIntFromDecimal() {
    assertThat(TypeCodec.decodeType(TypeCodec.encodeType(Type.HUGEINT)))
        .isEqualTo(Type.HUGEINT)
        .isNotEqualTo(Type.ofDecimal(38, 0));
  }

  @Test
  void distinguishesJsonFromVarchar() {
    assertThat(TypeCodec.encodeType(Type.JSON)).containsExactly(127);
    assertThat(TypeCodec.decodeType(new byte[] {127}))
        .isEqualTo(Type.JSON)
        .isNotEqualTo(Type.VARCHAR);
  }

  @Test
  void distinguishesVoidFromInteger() {
    assertThat(TypeCodec.encodeType(Type.NUMBER_KEY)).containsExactly(123);
    assertThat(TypeCodec.decodeType(new byte[] {123})).isEqualTo(Type.NUMBER_KEY);
    assertThat(TypeCodec.encodeType(Type.VOID)).containsExactly(124);
    assertThat(TypeCodec.decodeType(new byte[] {124}))
        .isEqualTo(Type.VOID)
        .isNotEqualTo(Type.INTEGER);
  }

  @Test
  void keepsStoredBytesOfIntervalFields() {
    byte[] stored = HexFormat.of().parseHex("7d03444159065345434f4e44");

    assertThat(TypeCodec.encodeType(IntervalType.DAY_TO_SECOND)).isEqualTo(stored);
    assertThat(TypeCodec.decodeType(stored)).isEqualTo(IntervalType.DAY_TO_SECOND);
  }

  @Test
  void rejectsUnknownTagAndTrailingBytes() {
    assertThatThrownBy(() -> TypeCodec.decodeType(new byte[] {126}))
        .hasMessageContaining("newer version");
    assertThatThrownBy(() -> TypeCodec.decodeType(new byte[] {4}))
        .isInstanceOf(WaybillException.class);
    assertThatThrownBy(() -> TypeCodec.decodeType(new byte[] {32, 0}))
        .hasMessageContaining("follow the encoded type BOOLEAN");
  }

  @Test
  void limitsNestingDepth() {
    Type deepest = Type.BIGINT;
    for (int depth = 0; depth < TypeCodec.MAX_NESTING_DEPTH; depth++) {
      deepest = new ListType(deepest);
    }
    Type excessive = new ListType(deepest);

    assertThat(TypeCodec.decodeType(TypeCodec.encodeType(deepest))).isEqualTo(deepest);
    assertThatThrownBy(() -> TypeCodec.encodeType(excessive)).hasMessageContaining("100 levels");
    assertThatThrownBy(() -> TypeCodec.decodeType(HexFormat.of().parseHex("30".repeat(100_000))))
        .hasMessageContaining("100 levels");
  }

  @Test
  void validatesAndFormatsNestedTypes() {
    assertThat(EVENT)
        .hasToString("STRUCT(\"a\" DECIMAL(12,2)[], \"b\" MAP(VARCHAR, TIMESTAMP_NS))");
    assertThat(EVENT.getPhysicalType()).isEqualTo(PhysicalType.BYTES);
    assertThatThrownBy(
            () -> new StructType(List.of(new Field("a", Type.DATE), new Field("A", Type.DATE))))
        .hasMessage("Duplicate STRUCT field name: A");
  }

  private static Type createType(TypeKind kind) {
    Type parameterized =
        Map.of(
                TypeKind.DECIMAL,
                Type.ofDecimal(38, 10),
                TypeKind.LIST,
                new ListType(Type.BIGINT),
                TypeKind.STRUCT,
                EVENT,
                TypeKind.MAP,
                new MapType(Type.VARCHAR, Type.INTEGER))
            .get(kind);
    return parameterized != null ? parameterized : Type.of(kind);
  }
}
