package dev.waybill.sql.frontend.parser;

import dev.waybill.common.setting.DialectOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Replaces the forms of Spark SQL that only abbreviate other text. */
public final class SparkRewrites {
  private static final Pattern KEYWORD = Pattern.compile("(?i)identifier|cache");
  private static final Pattern NAME_PART = Pattern.compile("`(?:[^`]|``)++`|[\\p{L}\\p{N}_]++");

  private final String text;
  private final List<Token> tokens;
  private final StringBuilder result = new StringBuilder();

  /** The index of the first code point of {@code text} that {@code result} lacks. */
  private int copiedIndex;

  private SparkRewrites(String text, DialectOptions dialect) {
    this.text = text;
    tokens = ScriptScanner.streamTokens(text, dialect).limit(SqlLimits.MAX_TOKEN_COUNT).toList();
  }

  /**
   * Rewrites {@code CACHE TABLE name AS query} to a temporary view, and {@code IDENTIFIER(text)} to
   * the name. That text is a concatenation of string literals and {@code parameters}. Never throws.
   */
  public static String rewriteStatement(
      String sql, DialectOptions dialect, Map<String, String> parameters) {
    if (dialect.language() != DialectOptions.Language.SPARK || !KEYWORD.matcher(sql).find()) {
      return sql;
    }
    var rewrites = new SparkRewrites(sql, dialect);
    rewrites.rewriteCacheTable();
    for (int index = 0; index < rewrites.tokens.size(); index++) {
      if (rewrites.getWord(index).equals("identifier") && rewrites.getWord(index + 1).equals("(")) {
        rewrites.rewriteIdentifier(index, parameters);
      }
    }
    return rewrites.finishText();
  }

  private void rewriteCacheTable() {
    int tableIndex = getWord(1).equals("lazy") ? 2 : 1;
    if (!getWord(0).equals("cache") || !getWord(tableIndex).equals("table")) {
      return;
    }
    int optionsIndex = tableIndex + 2;
    int queryIndex = optionsIndex;
    if (getWord(optionsIndex).equals("options")) {
      while (queryIndex < tokens.size() && !getWord(queryIndex - 1).equals(")")) {
        queryIndex++;
      }
    }
    if (Set.of("as", "select", "with", "values", "from", "(").contains(getWord(queryIndex))) {
      replaceTokens(0, tableIndex, "CREATE TEMPORARY VIEW");
      if (queryIndex > optionsIndex) {
        replaceTokens(optionsIndex, queryIndex - 1, "");
      }
    }
  }

  private void rewriteIdentifier(int startIndex, Map<String, String> parameters) {
    var name = new StringBuilder();
    int index = startIndex + 2;
    for (; index < tokens.size() && !getWord(index).equals(")"); index++) {
      Token token = tokens.get(index);
      String value = token.getType() == SqlLexer.PARAMETER ? findValue(token, parameters) : null;
      if (token.getType() == SqlParser.SPARK_STRING) {
        name.append(SparkStrings.decodeLiteral(token.getText()));
      } else if (value != null) {
        name.append(value);
      } else if (!getWord(index).equals("||")) {
        return;
      }
    }
    List<String> parts = NAME_PART.matcher(name).results().map(MatchResult::group).toList();
    // Any other text stays a call, which the parser refuses, so a value never becomes SQL.
    if (index < tokens.size()
        && !parts.isEmpty()
        && String.join(".", parts).equals(name.toString().strip())
        && tokens.get(startIndex).getStartIndex() >= copiedIndex) {
      replaceTokens(
          startIndex,
          index,
          parts.stream()
              .map(part -> part.startsWith("`") ? part : "`" + part + "`")
              .collect(Collectors.joining(".", " ", " ")));
    }
  }

  private static @Nullable String findValue(Token parameter, Map<String, String> parameters) {
    return parameters.entrySet().stream()
        .filter(entry -> entry.getKey().equalsIgnoreCase(parameter.getText().substring(1)))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  private void replaceTokens(int firstIndex, int lastIndex, String replacement) {
    copyText(tokens.get(firstIndex).getStartIndex());
    result.append(replacement);
    copiedIndex = tokens.get(lastIndex).getStopIndex() + 1;
  }

  private void copyText(int endIndex) {
    result.append(
        tokens.getFirst().getInputStream().getText(Interval.of(copiedIndex, endIndex - 1)));
  }

  private String finishText() {
    return result.append(text, text.offsetByCodePoints(0, copiedIndex), text.length()).toString();
  }

  private String getWord(int index) {
    return index < tokens.size() ? Syntax.foldKeyword(tokens.get(index).getText()) : "";
  }
}
