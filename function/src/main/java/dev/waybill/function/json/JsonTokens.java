package dev.waybill.function.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.waybill.common.io.ByteOutput;
import java.math.BigDecimal;

/** Writes JSON strings and numbers in DuckDB's canonical form. */
final class JsonTokens {
  /** A decimal with at most this many digits is the shortest form of its DOUBLE value. */
  static final int EXACT_DOUBLE_DIGITS = 15;

  private static final int MIN_PLAIN_EXPONENT = -6;
  private static final int MAX_PLAIN_EXPONENT = 20;

  private JsonTokens() {}

  static void writeString(byte[] data, int start, int end, ByteOutput output) {
    output.writeByte('"');
    if (JsonIndexer.findSpecialByte(data, start, end) >= end) {
      output.writeBytes(data, start, end - start);
    } else {
      byte[] escaped =
          JsonStringEncoder.getInstance().quoteAsUTF8(new String(data, start, end - start, UTF_8));
      output.writeBytes(escaped, 0, escaped.length);
    }
    output.writeByte('"');
  }

  /** Rewrites -0 and a finite number with a fraction or exponent, and copies any other token. */
  static void writeCanonicalToken(byte[] data, int start, int end, ByteOutput output) {
    if (end - start == 2 && data[start] == '-' && data[start + 1] == '0') {
      output.writeByte('0');
      return;
    }
    int point = -1;
    boolean hasExponent = false;
    for (int position = start; position < end - 1; position++) {
      point = data[position] == '.' ? position : point;
      hasExponent |= (data[position] | 0x20) == 'e';
    }
    int copiedEnd = end;
    if (hasExponent
        || (point >= 0
            && (end - start > EXACT_DOUBLE_DIGITS + 1
                || (point + 1 - end < MIN_PLAIN_EXPONENT && data[point + 1] == '0')))) {
      double value = Double.parseDouble(new String(data, start, end - start, UTF_8));
      if (Double.isFinite(value)) {
        writeAscii(formatDouble(value), output);
        return;
      }
    } else if (point >= 0) {
      while (copiedEnd > point + 2 && data[copiedEnd - 1] == '0') {
        copiedEnd--;
      }
    }
    output.writeBytes(data, start, copiedEnd - start);
  }

  static String formatDouble(double value) {
    String shortest = Double.toString(value);
    if (!shortest.contains("E")) {
      return shortest;
    }
    BigDecimal decimal = new BigDecimal(shortest).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    return exponent >= MIN_PLAIN_EXPONENT && exponent <= MAX_PLAIN_EXPONENT
        ? decimal.toPlainString() + (decimal.scale() <= 0 ? ".0" : "")
        : decimal.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
  }

  static void writeAscii(String text, ByteOutput output) {
    output.writeBytes(text.getBytes(UTF_8), 0, text.length());
  }
}
