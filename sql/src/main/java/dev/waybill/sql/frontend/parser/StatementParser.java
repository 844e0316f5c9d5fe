package dev.waybill.sql.frontend.parser;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/** Runs the generated parser within {@link SqlLimits}. Thread-safe. */
public final class StatementParser {
  private static final int MAX_CACHED_STATE_COUNT = 5000;
  private static final long HEAP_BYTES_PER_TOKEN = 400;
  private static final long HEAP_BYTES_PER_CHARACTER = 8;

  private static final int MAX_VARIABLE_LENGTH = 256;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static volatile PredictionCache predictionCache = new PredictionCache();

  private StatementParser() {}

  /** Returns the parse tree of the one statement in {@code sql}. */
  public static StatementContext parseStatement(String sql, DialectOptions dialect) {
    SqlLimits.checkLimit("length of the SQL text", sql.length(), SqlLimits.MAX_TEXT_LENGTH);
    PlanningMemory.reserveBytes(HEAP_BYTES_PER_CHARACTER * sql.length());
    String text = sql.startsWith(BYTE_ORDER_MARK) ? sql.substring(1) : sql;
    // A string literal that spans lines must not depend on the line endings of its file.
    if (dialect.language() == DialectOptions.Language.SPARK
        && ScriptScanner.hasNoEffect(text, dialect)) {
      refuseVariables(ScriptScanner.streamTokens(text + " ;", dialect).toList());
      text = "SELECT 'OK' AS status";
    }
    List<Token> tokens =
        readTokens(
            SparkRewrites.rewriteStatement(text.replace("\r\n", "\n"), dialect, Map.of()), dialect);
    StatementContext statement;
    try {
      statement = parseTokens(tokens, PredictionMode.SLL);
    } catch (ParseCancellationException _) {
      // SLL prediction is fast, but rejects a few valid statements.
      try {
        statement = parseTokens(tokens, PredictionMode.LL);
      } catch (ParseCancellationException e) {
        throw SyntaxErrors.describeError(
            (RecognitionException) Objects.requireNonNull(e.getCause()), tokens);
      }
    }
    checkDepth(statement, 0);
    return statement instanceof SqlParser.CallContext call
        ? parseStatement(Procedures.translateCall(call, dialect), dialect)
        : statement;
  }

  private static List<Token> readTokens(String text, DialectOptions dialect) {
    var reader = new TokenDisambiguator(SparkLexer.createLexer(text, dialect));
    Token token;
    do {
      token = reader.readToken();
      PlanningMemory.reserveBytes(HEAP_BYTES_PER_TOKEN);
      SqlLimits.checkLimit(
          "number of tokens", reader.getTokens().size(), SqlLimits.MAX_TOKEN_COUNT);
      if (reader.getBracketDepth() > SqlLimits.MAX_PARENTHESIS_DEPTH) {
        throw createDepthError(token, "parentheses", SqlLimits.MAX_PARENTHESIS_DEPTH);
      }
    } while (token.getType() != Token.EOF);
    switch (dialect.language()) {
      case DEFAULT -> {}
      case SPARK -> {
        refuseVariables(reader.getTokens());
        SparkQueryKeywords.assignTypes(reader.getTokens());
        SparkOperatorTokens.assignTypes(reader.getTokens());
      }
    }
    return reader.getTokens();
  }

  /**
   * Spark substitutes a variable even inside a string, so reading it as text would change the
   * result.
   */
  private static void refuseVariables(List<Token> tokens) {
    for (int index = 0; index + 1 < tokens.size(); index++) {
      String text = tokens.get(index).getText();
      Token token = tokens.get(index);
      String next = tokens.get(index + 1).getText();
      if (text.endsWith("$") && next.equals("{")) {
        text =
            token
                .getInputStream()
                .getText(
                    Interval.of(token.getStopIndex(), token.getStopIndex() + MAX_VARIABLE_LENGTH));
      }
      Matcher reference = Variables.REFERENCE.matcher(text);
      if (reference.find()) {
        throw new SqlException(
            ErrorCode.INVALID_QUERY,
            token,
            "The variable %s has no value; use --define or SET".formatted(reference.group()));
      } else if (text.equalsIgnoreCase("identifier") && next.equals("(")) {
        throw SqlException.createUnsupported(
            token,
            "IDENTIFIER of anything but string literals and named parameters that form a valid name");
      }
    }
  }

  private static StatementContext parseTokens(List<Token> tokens, PredictionMode mode) {
    var parser = new DepthLimitedParser(tokens);
    PredictionCache cache = predictionCache;
    parser.setInterpreter(
        new ParserATNSimulator(parser, parser.getATN(), cache.automata, cache.contexts));
    parser.getInterpreter().setPredictionMode(mode);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    try {
      return parser.script().statement();
    } finally {
      if (cache.countStates() > MAX_CACHED_STATE_COUNT) {
        predictionCache = new PredictionCache();
      }
    }
  }

  /** Left-recursive rules deepen the tree without recursion in the parser. */
  private static void checkDepth(ParserRuleContext syntax, int depth) {
    if (depth > SqlLimits.MAX_TREE_DEPTH) {
      throw createDepthError(syntax.getStart(), "the statement", SqlLimits.MAX_TREE_DEPTH);
    }
    for (ParserRuleContext child : syntax.getRuleContexts(ParserRuleContext.class)) {
      checkDepth(child, depth + 1);
    }
  }

  private static SqlException createDepthError(Token position, String subject, int limit) {
    return new SqlException(
        ErrorCode.LIMIT_EXCEEDED,
        position,
        SqlLimits.describeViolation("nesting depth of " + subject, limit));
  }

  /** Replaces the static cache of the generated parser, which has no bound. */
  private static final class PredictionCache {
    final DFA[] automata = new DFA[SqlParser._ATN.getNumberOfDecisions()];
    final PredictionContextCache contexts = new PredictionContextCache();

    PredictionCache() {
      Arrays.setAll(automata, index -> new DFA(SqlParser._ATN.getDecisionState(index), index));
    }

    int countStates() {
      return Arrays.stream(automata).mapToInt(automaton -> automaton.states.size()).sum();
    }
  }

  /** Stops recursion that uses no parentheses, such as a long run of NOT. */
  private static final class DepthLimitedParser extends SqlParser {
    DepthLimitedParser(List<Token> tokens) {
      super(new CommonTokenStream(new ListTokenSource(tokens)));
    }

    @Override
    public Token consume() {
      if (getContext().depth() > SqlLimits.MAX_TREE_DEPTH) {
        throw createDepthError(getCurrentToken(), "the statement", SqlLimits.MAX_TREE_DEPTH);
      }
      return super.consume();
    }
  }
}
