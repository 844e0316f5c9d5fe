package dev.waybill.function.cast;

import dev.waybill.common.type.Type;
import dev.waybill.function.kernel.Row;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Converts the text of a number to a {@link Type#NUMBER_KEY}: its sign, exponent and significant
 * digits, whose bytes have the order of the numbers. Invalid text becomes NULL.
 */
final class NumberKeys {
  private NumberKeys() {}

  static void convertText(Row row) {
    BigDecimal number = ComparableNumber.parseNumber(row.getString(0));
    if (number == null) {
      row.setNull();
      return;
    }
    byte[] digits = number.unscaledValue().abs().toString().getBytes(StandardCharsets.US_ASCII);

    // The last byte stays 0, and terminates the digits.
    byte[] key =
        ByteBuffer.allocate(digits.length + Integer.BYTES + 2)
            .put((byte) (number.signum() + 1))
            .putInt((digits.length - number.scale()) ^ Integer.MIN_VALUE)
            .put(digits)
            .array();
    for (int index = 1; number.signum() < 0 && index < key.length; index++) {
      key[index] = (byte) ~key[index];
    }
    row.setBytes(key);
  }
}
