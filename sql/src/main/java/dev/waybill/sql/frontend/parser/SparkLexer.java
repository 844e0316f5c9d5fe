package dev.waybill.sql.frontend.parser;

import dev.waybill.common.setting.DialectOptions;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Scans again the tokens whose extent differs in Spark SQL, so that the default lexer needs no
 * predicates.
 */
final class SparkLexer extends SqlLexer {
  private static final Pattern NUMBER_SUFFIX = Pattern.compile("(?i)(BD|[YSLFD])(?!\\w)");
  private static final Pattern JSON_PATH =
      Pattern.compile(":(\\w+|\\[(\\d+|\\*|'[^']*')])(\\.\\w+|\\[(\\d+|\\*|'[^']*')])*+");
  private static final Pattern OPERAND_END =
      Pattern.compile(
          "(?is)[)\\]]|`.*|(?!(select|where|and|or|not|on|when|then|else|by|between|like|limit|offset|having|of)$)[a-z_]\\w*");
  private static final int MAX_JSON_PATH_LENGTH = 1000;
  private static final Set<Integer> NESTED_TYPES = Set.of(ARRAY, MAP, STRUCT);

  private int previousType;
  private int typeDepth;
  private int previousEndIndex;
  private String previousText = "";

  private SparkLexer(String text) {
    super(CharStreams.fromString(text));
  }

  /** Returns the lexer of {@code dialect}. */
  static SqlLexer createLexer(String text, DialectOptions dialect) {
    return switch (dialect.language()) {
      case DEFAULT -> new SqlLexer(CharStreams.fromString(text));
      case SPARK -> new SparkLexer(text);
    };
  }

  @Override
  public Token nextToken() {
    var token = (CommonToken) super.nextToken();
    String text = token.getText();
    char first = text.charAt(0);
    if (isQuote(first) || first == '`') {
      rescanToken(token, 0, first == '`' ? QUOTED_IDENTIFIER : SqlParser.SPARK_STRING);
      scanQuoted(token, /* hasEscapes= */ first != '`');
    } else if (text.equalsIgnoreCase("r") && isQuote(_input.LA(1))) {
      token.setType(SqlParser.SPARK_STRING);
      scanQuoted(token, /* hasEscapes= */ false);
    } else if (token.getType() == NUMBER) {
      scanNumberSuffix(token);
    } else if (token.getType() == ESCAPE_STRING) {
      rescanToken(token, 1, IDENTIFIER);
    } else if (text.startsWith("$$")) {
      rescanToken(token, 1, UNEXPECTED_CHARACTER);
    } else if (text.equals("<") && NESTED_TYPES.contains(previousType)) {
      typeDepth++;
      token.setType(SqlParser.TYPE_OPEN);
    } else if (typeDepth > 0 && first == '>') {
      typeDepth--;
      rescanToken(token, 1, SqlParser.TYPE_CLOSE);
    } else if (typeDepth > 0 && first == ':') {
      rescanToken(token, 1, COLON);
    } else if (first == ':' && !text.equals("::") && followsOperand(token)) {
      scanJsonPath(token);
    } else if ((text.equals("<=") || text.equals(">>")) && _input.LA(1) == '>') {
      rescanToken(token, 3, first == '<' ? SqlParser.NULL_SAFE_EQUAL : SqlParser.BIT_SHIFT);
    } else if (first == '~' || (first == '!' && !text.equals("!="))) {
      rescanToken(token, 1, first == '~' ? SqlParser.BIT_NOT : NOT);
    }
    previousType = token.getType();
    previousEndIndex = token.getStopIndex() + 1;
    previousText = token.getText();
    return token;
  }

  /** After a space, a colon and a name are a parameter. */
  private boolean followsOperand(Token colon) {
    return _input.LA(1) == '[' && colon.getType() == COLON
        ? previousType != 0
        : colon.getStartIndex() == previousEndIndex && OPERAND_END.matcher(previousText).matches();
  }

  private void scanJsonPath(CommonToken token) {
    Matcher path =
        JSON_PATH.matcher(
            _input.getText(
                Interval.of(token.getStartIndex(), token.getStartIndex() + MAX_JSON_PATH_LENGTH)));
    if (path.lookingAt()) {
      rescanToken(token, path.group().codePointCount(0, path.end()), SqlParser.JSON_PATH);
    }
  }

  /** Spark reads {@code 1a} and {@code 1_0} as identifiers, which this lexer refuses. */
  private void scanNumberSuffix(CommonToken token) {
    int length = token.getText().length();
    Matcher suffix =
        NUMBER_SUFFIX.matcher(_input.getText(Interval.of(_input.index(), _input.index() + 2)));
    if (token.getText().contains("_")) {
      token.setType(UNEXPECTED_CHARACTER);
    } else if (suffix.lookingAt()) {
      rescanToken(token, length + suffix.end(), NUMBER);
    } else if (Character.isLetter(_input.LA(1)) || _input.LA(1) == '_') {
      token.setType(UNEXPECTED_CHARACTER);
    }
  }

  private void scanQuoted(CommonToken token, boolean hasEscapes) {
    int quote = readCharacter();
    while (true) {
      int character = readCharacter();
      if (character == EOF) {
        token.setType(UNTERMINATED_QUOTE);
        break;
      } else if ((hasEscapes && character == '\\')
          || (character == quote && _input.LA(1) == quote)) {
        readCharacter();
      } else if (character == quote) {
        break;
      }
    }
    token.setStopIndex(_input.index() - 1);
  }

  private void rescanToken(CommonToken token, int length, int type) {
    _input.seek(token.getStartIndex() + length);
    _hitEOF = false;
    setLine(token.getLine());
    setCharPositionInLine(token.getCharPositionInLine() + length);
    token.setStopIndex(token.getStartIndex() + length - 1);
    token.setType(type);
  }

  private int readCharacter() {
    int character = _input.LA(1);
    if (character != EOF) {
      getInterpreter().consume(_input);
    }
    return character;
  }

  private static boolean isQuote(int character) {
    return character == '\'' || character == '"';
  }
}
