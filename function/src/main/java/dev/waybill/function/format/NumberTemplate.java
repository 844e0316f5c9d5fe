package dev.waybill.function.format;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A numeric template of PostgreSQL's {@code to_char}, such as {@code FM999,990.00}. */
public final class NumberTemplate {
  private static final Pattern SYNTAX = Pattern.compile("(FM)?([09][09,]*)?(?:\\.([09]+))?");

  private final boolean isCompact;
  private final String integerPattern;
  private final String fractionPattern;

  public NumberTemplate(String template) {
    Matcher parts =
        SYNTAX.matcher(template.toUpperCase(Locale.ROOT).replace('G', ',').replace('D', '.'));
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "a numeric template supports only FM, 9, 0, a comma or G, and a period or D");
    }
    isCompact = parts.group(1) != null;
    integerPattern = Objects.requireNonNullElse(parts.group(2), "");
    fractionPattern = Objects.requireNonNullElse(parts.group(3), "");
  }

  public String formatNumber(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionPattern.length(), RoundingMode.HALF_UP);
    String[] parts = rounded.abs().toPlainString().split("\\.", -1);
    String integerDigits = parts[0].equals("0") && parts.length > 1 ? "" : parts[0];
    String template = integerPattern + (parts.length > 1 ? "." + fractionPattern : "");
    String digits =
        integerDigits.length() > integerPattern.replace(",", "").length()
            ? template.replaceAll("[09]", "#")
            : formatIntegerPart(integerDigits)
                + (parts.length > 1 ? "." + formatFraction(parts[1]) : "");
    String text = (rounded.signum() < 0 ? "-" : "") + digits;
    return isCompact ? text : " ".repeat(template.length() + 1 - text.length()) + text;
  }

  private String formatIntegerPart(String digits) {
    int firstZeroIndex =
        integerPattern.contains("0") ? integerPattern.indexOf('0') : integerPattern.length();
    var reversed = new StringBuilder();
    int remainingCount = digits.length();
    for (int index = integerPattern.length() - 1;
        remainingCount > 0 || index >= firstZeroIndex;
        index--) {
      if (integerPattern.charAt(index) == ',') {
        reversed.append(',');
      } else {
        reversed.append(remainingCount > 0 ? digits.charAt(--remainingCount) : '0');
      }
    }
    return reversed.reverse().toString();
  }

  private String formatFraction(String digits) {
    int length = digits.length();
    while (isCompact
        && length > fractionPattern.lastIndexOf('0') + 1
        && digits.charAt(length - 1) == '0') {
      length--;
    }
    return digits.substring(0, length);
  }
}
