package dev.waybill.sql.frontend.parser;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/**
 * Recognizes the keywords of Spark's query clauses by their neighbors, and gives them token types
 * that the lexer never produces. The grammar therefore needs no predicates, and the default dialect
 * has no additional keywords.
 */
final class SparkQueryKeywords {
  private static final Set<String> QUERY_STARTS =
      Set.of("select", "(", "all", "distinct", "values", "table");
  private static final Set<String> TABLE_PREFIXES =
      Set.of("", "from", "join", "as", "all", "union", "except", "intersect", "minus", ")");
  private static final Set<String> ALIAS_SUFFIXES = Set.of(",", ")", "from", ";", "<eof>");
  private static final Set<String> QUANTIFIED_OPERATORS = Set.of("like", "ilike");
  private static final Set<String> ELEMENT_PREFIXES = Set.of("by", ",", "(");

  private static final Set<String> ITEM_PREFIXES = Set.of("select", ",", "(");
  private static final Set<String> OPERAND_PREFIXES =
      Set.of(
          "select", ",", "(", "by", "where", "having", "and", "or", "not", "on", "when", "then",
          "else", "=", "<", ">", "<=", ">=", "+", "-", "/");
  private static final Set<String> ITEM_KEYWORDS =
      Set.of("null", "true", "false", "both", "leading", "trailing");

  private final List<Token> tokens;

  /** The word before each open parenthesis, or "select" if the parenthesis contains a query. */
  private final Deque<String> enclosingWords = new ArrayDeque<>();

  private SparkQueryKeywords(List<Token> tokens) {
    this.tokens = tokens;
  }

  static void assignTypes(List<Token> tokens) {
    var keywords = new SparkQueryKeywords(tokens);
    for (int index = 0; index < tokens.size() - 1; index++) {
      ((CommonToken) tokens.get(index)).setType(keywords.findType(index));
      keywords.trackParentheses(index);
    }
  }

  private int findType(int index) {
    int type = tokens.get(index).getType();
    String previous = getWord(index - 1);
    String word = getWord(index);
    String next = getWord(index + 1);
    if (word.matches("[a-z_]+")
        && ALIAS_SUFFIXES.contains(next)
        && (previous.equals("as")
            || (ITEM_PREFIXES.contains(previous) && !ITEM_KEYWORDS.contains(word)))) {
      return SqlParser.IDENTIFIER;
    }
    return switch (word) {
      case "end",
          "offset",
          "window",
          "left",
          "right",
          "order",
          "group",
          "desc",
          "asc",
          "limit",
          "to",
          "full",
          "inner",
          "outer" ->
          OPERAND_PREFIXES.contains(previous)
                  && (!next.equals("(") || word.equals("window"))
                  && !next.equals("by")
              ? SqlParser.IDENTIFIER
              : type;
      case "cluster" -> next.equals("by") && followsQuery(index) ? SqlParser.CLUSTER : type;
      case "tablesample" -> SqlParser.SAMPLE_CLAUSE;
      case "distribute" -> next.equals("by") ? SqlParser.DISTRIBUTE : type;
      case "sort" -> next.equals("by") ? SqlParser.SORT : type;
      case "minus" -> QUERY_STARTS.contains(next) ? SqlParser.EXCEPT : type;
      case "join" -> previous.equals(".") ? type : SqlParser.FLAT_JOIN;
      case "lateral" -> next.equals("view") ? SqlParser.LATERAL_VIEW : type;
      case "with" ->
          (next.equals("rollup") || next.equals("cube")) && !getWord(index + 2).equals("as")
              ? SqlParser.GROUPING_SUFFIX
              : type;
      case "grouping" ->
          next.equals("sets") && !ELEMENT_PREFIXES.contains(previous)
              ? SqlParser.GROUPING_SUFFIX
              : type;
      case "any", "some" -> QUANTIFIED_OPERATORS.contains(previous) ? type : SqlParser.IDENTIFIER;
      case "as" -> "struct".equals(enclosingWords.peek()) ? SqlParser.FIELD_AS : type;
      case "*" -> isStarArgument(previous, next) ? SqlParser.ARGUMENT_STAR : type;
      case "substr" -> next.equals("(") ? SqlParser.SUBSTRING : type;
      case "exists" ->
          next.equals("(")
                  && !startsSubquery(index + 1)
                  && !previous.equals("if")
                  && !(previous.equals("not") && getWord(index - 2).equals("if"))
              ? SqlParser.IDENTIFIER
              : type;
      case "values" -> startsInlineTable(index) ? SqlParser.INLINE_VALUES : type;
      default -> type;
    };
  }

  private void trackParentheses(int index) {
    switch (getWord(index)) {
      case "(" -> enclosingWords.push(getWord(index - 1));
      case ")" -> enclosingWords.poll();
      case "select" -> {
        enclosingWords.poll();
        enclosingWords.push("select");
      }
      default -> {}
    }
  }

  private boolean isStarArgument(String previous, String next) {
    String function = Objects.requireNonNullElse(enclosingWords.peek(), "select");
    return (next.equals(",") || next.equals(")"))
        && !function.equals("select")
        && !(function.equals("count") && previous.equals("("));
  }

  /**
   * The parenthesized rows of an INSERT have the types of its target, and {@code values} can name a
   * column.
   */
  private boolean startsInlineTable(int index) {
    String previous = getWord(index - 1);
    if (getWord(index + 1).equals("(")) {
      return !findLastKeyword(index, Set.of("insert", "select", "values")).equals("insert");
    }
    return getWord(index + 1).matches("(?s)[\\d'\"].*|null")
        || (TABLE_PREFIXES.contains(previous) && !ALIAS_SUFFIXES.contains(getWord(index + 1)));
  }

  private boolean startsSubquery(int startIndex) {
    int index = startIndex;
    while (getWord(index).equals("(")) {
      index++;
    }
    return Set.of("select", "with", "values", "from", "table").contains(getWord(index));
  }

  /** CREATE TABLE also has a CLUSTER BY clause. */
  private boolean followsQuery(int index) {
    return !findLastKeyword(index, Set.of("select")).isEmpty();
  }

  private String findLastKeyword(int endIndex, Set<String> keywords) {
    for (int index = endIndex - 1; index >= 0; index--) {
      if (keywords.contains(getWord(index))) {
        return getWord(index);
      }
    }
    return "";
  }

  private String getWord(int index) {
    return index < 0 || index >= tokens.size()
        ? ""
        : Syntax.foldKeyword(tokens.get(index).getText());
  }
}
