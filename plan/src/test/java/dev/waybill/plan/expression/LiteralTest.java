package dev.waybill.plan.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LiteralTest {
  @Test
  void formatsNestedBytesAsHexadecimalDigits() {
    Literal literal =
        Literal.of(new ListType(Type.VARBINARY), Arrays.asList(new byte[] {1, -1}, null));

    assertThat(literal).hasToString("['01ff', null]");
  }
}
