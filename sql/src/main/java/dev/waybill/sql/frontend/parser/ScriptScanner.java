package dev.waybill.sql.frontend.parser;

import com.google.common.base.CharMatcher;
import dev.waybill.common.setting.DialectOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Inspects SQL text by its tokens alone, so that the text may have syntax errors. */
public final class ScriptScanner {
  private static final int MAX_CREATE_PREFIX_TOKEN_COUNT = 16;

  private static final Pattern LINE_COMMENT = Pattern.compile("--([^\\r\\n]*)");

  /** Matches tokens that are each followed by NUL. */
  private static final Pattern CREATE_PREFIX =
      Pattern.compile(
          "CREATE (?:OR REPLACE )?(?:TEMP(?:ORARY)? |EXTERNAL )?(?:TABLE|VIEW) (?:IF NOT EXISTS )?((?:[^ ]+ \\. )*[^ ]+)"
              .replace(' ', '\0'),
          Pattern.CASE_INSENSITIVE);

  private static final Pattern MODIFICATION_PREFIX =
      Pattern.compile(
          "(?:INSERT (?:INTO|OVERWRITE)|DELETE FROM|UPDATE|MERGE INTO|ALTER|TRUNCATE) (?:TABLE )?((?:[^ ]+ \\. )*[^ ]+)"
              .replace(' ', '\0'),
          Pattern.CASE_INSENSITIVE);

  /** Spark's statements that only maintain its caches and statistics. */
  private static final Pattern TUNING_STATEMENT =
      Pattern.compile(
          "(?is)CLEAR CACHE|(CACHE( LAZY)? TABLE|UNCACHE TABLE( IF EXISTS)?|REFRESH( TABLE)?) ([\\w.`]+|'[^']*')( OPTIONS ?\\([^)]*\\))?"
              + "|ANALYZE TABLE(S| .+|S .+) COMPUTE STATISTICS.*");

  private static final Pattern PARTITION_REGISTRATION =
      Pattern.compile(
          "(?i)(MSCK )?REPAIR TABLE [\\w.`]+( (ADD|DROP|SYNC) PARTITIONS)?"
              + "|ALTER TABLE [\\w.`]+ (RECOVER PARTITIONS|ADD( IF NOT EXISTS)?( ?PARTITION ?\\([^)]*\\))++)");

  private ScriptScanner() {}

  /** Returns the text between semicolons, without the parts that contain no token. */
  public static List<String> splitStatements(String text, DialectOptions dialect) {
    List<String> statements = new ArrayList<>();
    List<Token> statementTokens = new ArrayList<>();
    for (Iterator<Token> tokens = streamTokens(text, dialect).iterator(); tokens.hasNext(); ) {
      Token token = tokens.next();
      if (!isSemicolon(token)) {
        statementTokens.add(token);
      }
      if ((isSemicolon(token) || !tokens.hasNext()) && !statementTokens.isEmpty()) {
        statements.add(
            token
                .getInputStream()
                .getText(
                    Interval.of(
                        statementTokens.getFirst().getStartIndex(),
                        statementTokens.getLast().getStopIndex())));
        statementTokens.clear();
      }
    }
    return statements;
  }

  public static boolean isTerminated(String text, DialectOptions dialect) {
    return streamTokens(text, dialect)
        .reduce((_, last) -> last)
        .filter(ScriptScanner::isSemicolon)
        .isPresent();
  }

  public static @Nullable String findCreatedName(String sql, DialectOptions dialect) {
    return findTargetName(sql, dialect, CREATE_PREFIX);
  }

  public static boolean createsTemporaryName(String sql, DialectOptions dialect) {
    return findCreatedName(sql, dialect) != null
        && streamTokens(sql, dialect)
            .map(Token::getType)
            .takeWhile(type -> type != SqlLexer.TABLE && type != SqlLexer.VIEW)
            .anyMatch(type -> type == SqlLexer.TEMPORARY);
  }

  public static @Nullable String findModifiedName(String sql, DialectOptions dialect) {
    return findTargetName(sql, dialect, MODIFICATION_PREFIX);
  }

  private static @Nullable String findTargetName(
      String sql, DialectOptions dialect, Pattern prefix) {
    Matcher matcher =
        prefix.matcher(
            streamTokens(sql, dialect)
                .dropWhile(ScriptScanner::isSemicolon)
                .limit(MAX_CREATE_PREFIX_TOKEN_COUNT)
                .map(Token::getText)
                .collect(Collectors.joining("\0")));
    return matcher.lookingAt()
        ? Syntax.foldCase(
            Arrays.stream(matcher.group(1).split("\0"))
                .map(Syntax::unquoteName)
                .collect(Collectors.joining()))
        : null;
  }

  /**
   * Returns whether {@code text}, a result of {@link #findSessionStatement}, only maintains Spark's
   * caches.
   */
  public static boolean isTuningStatement(String text) {
    return TUNING_STATEMENT.matcher(text).matches();
  }

  /**
   * Returns whether {@code sql} has no effect, because Waybill lists partitions and computes
   * statistics itself.
   */
  static boolean hasNoEffect(String sql, DialectOptions dialect) {
    return findSessionStatement(sql, dialect)
        .map(text -> CharMatcher.anyOf("; ").trimTrailingFrom(text))
        .filter(text -> isTuningStatement(text) || PARTITION_REGISTRATION.matcher(text).matches())
        .isPresent();
  }

  /**
   * Returns a statement about the session or its caches, with one space in place of comments and
   * white space.
   */
  public static Optional<String> findSessionStatement(String sql, DialectOptions dialect) {
    if (streamTokens(sql, dialect)
        .limit(1)
        .noneMatch(token ->
            token
                .getText()
                .matches("(?i)SET|USE|CACHE|UNCACHE|CLEAR|REFRESH|ANALYZE|MSCK|REPAIR|ALTER"))) {
      return Optional.empty();
    }
    var text = new StringBuilder();
    int endIndex = Integer.MAX_VALUE;
    for (Token token : streamTokens(sql, dialect).toList()) {
      text.append(token.getStartIndex() > endIndex ? " " : "").append(token.getText());
      endIndex = token.getStopIndex() + 1;
    }
    return Optional.of(text.toString());
  }

  public static List<String> findLeadingComments(String sql) {
    String text = sql.replaceFirst("^\uFEFF", "");
    int headerLength =
        streamTokens(text, DialectOptions.DEFAULT)
            .findFirst()
            .map(token -> text.offsetByCodePoints(0, token.getStartIndex()))
            .orElse(text.length());
    return LINE_COMMENT
        .matcher(text)
        .region(0, headerLength)
        .results()
        .map(match -> match.group(1).strip())
        .toList();
  }

  private static boolean isSemicolon(Token token) {
    return token.getText().equals(";");
  }

  static Stream<Token> streamTokens(String text, DialectOptions dialect) {
    SqlLexer lexer = SparkLexer.createLexer(text, dialect);
    return Stream.iterate(
        lexer.nextToken(), token -> token.getType() != Token.EOF, _ -> lexer.nextToken());
  }
}
