package dev.waybill.sql.frontend.parser;

import dev.waybill.common.error.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.InputMismatchException;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;

/** Explains parse failures, by the name of the feature if it is known SQL outside the dialect. */
final class SyntaxErrors {
  private static final int MAX_LISTED_TOKEN_COUNT = 4;
  private static final int CONTEXT_TOKEN_COUNT = 3;

  /**
   * An unsupported feature. {@code pattern} is searched in the upper-case tokens around the error,
   * which are separated by spaces, with {@code ¦} before the offending token.
   */
  private record Feature(String name, Pattern pattern) {
    Feature(String name, String pattern) {
      this(name, Pattern.compile(pattern));
    }
  }

  private static final List<Feature> FEATURES =
      List.of(
          new Feature("More than one statement", "\\S ; ¦"),
          new Feature(
              "A function that is not written in SQL", "^CREATE .*FUNCTION [^(]* ¦AS|LANGUAGE ¦"),
          new Feature("This form of TABLESAMPLE", "TABLESAMPLE \\( .*¦|TABLESAMPLE ¦"),
          new Feature(
              "The $1 statement",
              "^¦(COPY|SET|USE|RESET|CACHE|UNCACHE|REFRESH|ANALYZE|DECLARE|BEGIN|COMMIT|ROLLBACK)\\b"),
          new Feature(
              "The $1 statement",
              "^¦(GRANT|REVOKE|PRAGMA|ATTACH|INSTALL|LOAD|PREPARE|EXECUTE|SUMMARIZE)\\b"),
          new Feature("$1 $2", "^(CREATE|DROP|SHOW|ALTER) (?:OR REPLACE )?¦(\\w+)"),
          new Feature("A branch", "^ALTER TABLE .* (CREATE|REPLACE|DROP) ¦?BRANCH"),
          new Feature(
              "Dropping several partitions in one statement", "^ALTER TABLE .*\\) ¦, PARTITION"),
          new Feature("Altering one partition", "^ALTER TABLE [^¦]*¦PARTITION \\("),
          new Feature("SET $1", "^ALTER TABLE .* SET ¦(LOCATION|FILEFORMAT|SERDE\\w*|IDENTIFIER)"),
          new Feature(
              "The LOCATION of a schema", "^CREATE (SCHEMA|DATABASE|NAMESPACE) .*¦LOCATION"),
          new Feature("COMMENT ON $1", "^COMMENT ON ¦(\\w+)"),
          new Feature("DROP TEMPORARY $1", "^DROP TEMP\\w* ¦(\\w+)"),
          new Feature("MERGE WITH SCHEMA EVOLUTION", "MERGE ¦WITH SCHEMA"),
          new Feature(
              "WITH SCHEMA in a view", "^CREATE .* (¦WITH SCHEMA|WITH ¦SCHEMA|WITH SCHEMA ¦)"),
          new Feature("EXPLAIN $1", "^EXPLAIN ¦(CODEGEN|COST|LOGICAL)"),
          new Feature(
              "SHOW COLUMNS with a separate schema, instead of SCHEMA.TABLE,",
              "^SHOW COLUMNS .* \\w+ ¦(IN|FROM) "),
          new Feature("SHOW CREATE TABLE ... AS SERDE", "^SHOW CREATE .*¦AS SERDE"),
          new Feature("A data source with a class name", "USING \\w+ ¦\\. \\w+"),
          new Feature("WITH options after a table", "\\S ¦WITH \\( \\S+$"),
          new Feature("The operator !$1", "! ¦([<>])"),
          new Feature("A struct without fields", "STRUCT ¦<>"),
          new Feature(
              "ALTER TABLE ... DROP other than of columns, a tag, a partition field or one partition",
              "^ALTER TABLE [^¦]* DROP "),
          new Feature("$1 $2", "^¦(ADD|LIST) (JAR|FILE|ARCHIVE)"),
          new Feature("SHOW TABLES $1", "^SHOW TABLES ¦(\\w+)"),
          new Feature(
              "DESCRIBE $1", "^DESC\\w* (?:TABLE )?(DETAIL|HISTORY|FUNCTION|SCHEMA|DATABASE) ¦"),
          new Feature(
              "DESCRIBE of a column or a partition, or AS JSON,",
              "^DESC\\w* (?!SELECT|QUERY|WITH)[^¦(]*\\w ¦\\w"),
          new Feature("CREATE TEMPORARY $1", "^CREATE (?:OR REPLACE )?TEMP\\w* ¦(\\w+)"),
          new Feature("INSERT OVERWRITE ... IF NOT EXISTS", "\\) ¦IF NOT EXISTS"),
          new Feature(
              "FROM ... INSERT",
              "\\S (¦INSERT (INTO|OVERWRITE)|INSERT ¦(INTO|OVERWRITE)|INSERT OVERWRITE ¦TABLE)"),
          new Feature(
              "Renaming a partition, or a column without the keyword COLUMN,",
              "^ALTER TABLE .* RENAME ¦"),
          new Feature("ALTER VIEW other than RENAME TO", "^ALTER VIEW .*¦(AS|SET|UNSET)\\b"),
          new Feature(
              "ALTER TABLE ... $1",
              "^ALTER TABLE .*¦(DROP|RENAME|ALTER|SET|UNSET|REPLACE|CHANGE)\\b"),
          new Feature(
              "$1 in a table definition",
              "¦(DEFAULT|PRIMARY KEY|UNIQUE|CHECK|REFERENCES|GENERATED|COMMENT|LOCATION|CLUSTER BY|SKEWED BY|STORED BY)\\b"),
          new Feature(
              "This form of ALTER TABLE ... $1", "^ALTER TABLE [^¦]*? (ALTER|CHANGE|SET|REPLACE) "),
          new Feature("Assigning to a list of columns", "SET ¦\\("),
          new Feature("$1", "¦(RETURNING|ON CONFLICT|USING KEY)\\b"),
          new Feature("INSERT OR $1", "INSERT ¦OR (REPLACE|IGNORE)\\b"),
          new Feature("INSERT BY $1 in MERGE, instead of INSERT *,", "THEN INSERT ¦BY (\\w+)"),
          new Feature("An array type of a fixed size", "AS \\w+ ¦\\[ \\d+ ]"),
          new Feature("$1 JOIN", "¦(POSITIONAL)\\b"),
          new Feature(
              "$1", "¦(COLLATE|TABLESAMPLE|USING SAMPLE|WITH ROLLUP|WITH CUBE|FOR UPDATE)\\b"),
          new Feature("A file path instead of a table name", "(FROM|JOIN) ¦'.*'"),
          new Feature("TRANSFORM with a script", "\\) ¦USING '"),
          new Feature("INSERT ... REPLACE WHERE", "¦REPLACE WHERE\\b"),
          new Feature("Pipe syntax", "¦\\| >|\\| ¦>"),
          new Feature("MAX RECURSION LEVEL", "¦MAX RECURSION"),
          new Feature("$1 of a join without parentheses", "¦((?:UN)?PIVOT) \\("),
          new Feature("SELECT TOP", "SELECT TOP ¦"),
          new Feature("LIMIT with a percentage", "LIMIT \\S+ (% ¦|¦PERCENT)"),
          new Feature("The operator $1", "\\b(GLOB|RLIKE|REGEXP|DIV) ¦"),
          new Feature("The operator $1", "¦(GLOB|RLIKE|REGEXP|DIV|OVERLAPS)\\b"),
          new Feature("LIKE $1", "LIKE ¦(ANY|ALL)\\b"),
          new Feature("A qualified function name or method call", "\\. \\w+ ¦\\("),
          new Feature("A whole table row as a value", "¦\\. \\*"),
          new Feature("SELECT INTO", "¦INTO\\b"),
          new Feature("LATERAL VIEW", "LATERAL ¦?VIEW"),
          new Feature("An interval with a range of units", "(YEAR|DAY|HOUR|MINUTE) ¦TO\\b"),
          new Feature("Quoting a name with backticks instead of double quotes", "¦`(?= |$)"));

  private SyntaxErrors() {}

  static SqlException describeError(RecognitionException failure, List<Token> tokens) {
    Token offendingToken = failure.getOffendingToken();
    String context = formatContext(tokens, offendingToken.getTokenIndex());
    for (Feature feature : FEATURES) {
      Matcher matcher = feature.pattern().matcher(context);
      if (matcher.find()) {
        String name = feature.pattern().matcher(matcher.group()).replaceFirst(feature.name());
        return SqlException.createUnsupported(offendingToken, name);
      }
    }
    if (startsNameWithDigit(tokens, offendingToken.getTokenIndex())
        || startsNameWithDigit(tokens, offendingToken.getTokenIndex() - 1)) {
      return SqlException.createUnsupported(
          offendingToken, "An unquoted name that starts with a digit");
    }
    if (isBareFieldName(tokens, offendingToken.getTokenIndex())) {
      return SqlException.createUnsupported(
          offendingToken, "A field name without AS, instead of struct(value AS name),");
    }
    String cause =
        switch (offendingToken.getType()) {
          case SqlLexer.UNTERMINATED_QUOTE -> "the string or quoted name has no closing quote";
          case SqlLexer.UNTERMINATED_COMMENT -> "the comment has no closing */";
          case Token.EOF ->
              tokens.size() == 1
                  ? "the text contains no statement"
                  : "unexpected end of the text" + describeExpectedTokens(failure);
          default ->
              "unexpected \"" + offendingToken.getText() + "\"" + describeExpectedTokens(failure);
        };
    return new SqlException(ErrorCode.SYNTAX_ERROR, offendingToken, "Syntax error: " + cause);
  }

  private static boolean startsNameWithDigit(List<Token> tokens, int index) {
    return index >= 0
        && index + 1 < tokens.size()
        && tokens.get(index).getText().matches("\\d\\w*")
        && (!tokens.get(index).getText().matches("\\d+")
            || (tokens.get(index).getStopIndex() + 1 == tokens.get(index + 1).getStartIndex()
                && tokens.get(index + 1).getText().matches("\\w+")));
  }

  /** Returns whether the token at {@code index} is a name that ends an argument of struct. */
  private static boolean isBareFieldName(List<Token> tokens, int index) {
    if (index + 1 >= tokens.size()
        || !tokens.get(index).getText().matches("\\w+|`.*`")
        || !tokens.get(index + 1).getText().matches("[,)]")) {
      return false;
    }
    int depth = 0;
    for (int previous = index - 1; previous > 0; previous--) {
      String text = tokens.get(previous).getText();
      if (text.equals(")")) {
        depth++;
      } else if (text.equals("(") && depth-- == 0) {
        return tokens.get(previous - 1).getType() == SqlLexer.STRUCT;
      }
    }
    return false;
  }

  /** Has the first tokens of the statement, and all that follow them if the error is near. */
  private static String formatContext(List<Token> tokens, int errorIndex) {
    int startIndex = errorIndex < 4 * CONTEXT_TOKEN_COUNT ? 0 : errorIndex - CONTEXT_TOKEN_COUNT;
    return IntStream.concat(
            IntStream.range(0, Math.min(startIndex, CONTEXT_TOKEN_COUNT)),
            IntStream.range(startIndex, Math.min(tokens.size(), errorIndex + CONTEXT_TOKEN_COUNT)))
        .mapToObj(index -> (index == errorIndex ? "¦" : "") + tokens.get(index).getText())
        .collect(Collectors.joining(" "))
        .toUpperCase(Locale.ROOT);
  }

  private static String describeExpectedTokens(RecognitionException failure) {
    if (!(failure instanceof InputMismatchException)) {
      return "";
    }
    List<Integer> types = failure.getExpectedTokens().toList();
    if (types.size() > MAX_LISTED_TOKEN_COUNT || types.contains(Token.EOF)) {
      return "";
    }
    return types.stream()
        .map(SqlParser.VOCABULARY::getDisplayName)
        .collect(Collectors.joining(" or ", "; expected ", ""));
  }
}
