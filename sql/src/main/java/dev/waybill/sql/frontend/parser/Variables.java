package dev.waybill.sql.frontend.parser;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of {@code ${name}} in one script or session. Substitution is textual, also inside
 * strings, and precedes logging. A reference without a value stays, and the parser refuses it.
 */
public final class Variables {
  private static final String NAMESPACE = "(?:(?:hivevar|hiveconf|sparkconf|spark):)?";
  static final Pattern REFERENCE = Pattern.compile("\\$\\{" + NAMESPACE + "([\\w:.-]+)}");
  private static final Pattern NAME = Pattern.compile(NAMESPACE + "([\\w.-]+)");

  private final Map<String, String> values = new HashMap<>();

  /** Bounds the values, which can double with each assignment. */
  private long characterCount;

  public Variables(Map<String, String> definitions) {
    definitions.forEach(this::setValue);
  }

  public void setValue(String name, String value) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The variable name '%s' must consist of letters, digits, _, . and -".formatted(name));
    }
    long newCount =
        characterCount + value.length() - values.getOrDefault(parts.group(1), "").length();
    SqlLimits.checkLimit("length of all variables", newCount, SqlLimits.MAX_TEXT_LENGTH);
    characterCount = newCount;
    values.put(parts.group(1), value);
  }

  public String substituteValues(String text) {
    var result = new StringBuilder();
    Matcher reference = REFERENCE.matcher(text);
    while (!values.isEmpty() && reference.find()) {
      reference.appendReplacement(
          result,
          Matcher.quoteReplacement(values.getOrDefault(reference.group(1), reference.group())));
      SqlLimits.checkLimit("length of the SQL text", result.length(), SqlLimits.MAX_TEXT_LENGTH);
    }
    return reference.appendTail(result).toString();
  }
}
