package dev.waybill.sql.frontend.parser;

import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnNamesContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.CommentContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ListLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.ParenthesizedContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringContext;
import dev.waybill.sql.frontend.parser.SqlParser.ValueContext;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Reads names, strings and other elements of parse trees. */
public final class Syntax {
  private static final Pattern HIGHER_ORDER_FUNCTION =
      Pattern.compile("(?i)((list|array)_)?(transform|apply|filter|reduce)");

  private Syntax() {}

  /** Returns an identifier or label without quotes, in its original letter case. */
  public static String getIdentifier(ParserRuleContext identifier) {
    return unquoteName(identifier.getText());
  }

  static String unquoteName(String text) {
    return text.length() > 1
            && (text.startsWith("\"") || text.startsWith("'") || text.startsWith("`"))
        ? removeQuotes(text)
        : text;
  }

  public static String getLowerCaseIdentifier(ParserRuleContext identifier) {
    return foldCase(getIdentifier(identifier));
  }

  /** Returns the form in which names are compared. */
  public static String foldCase(String name) {
    // toLowerCase copies its whole result for each U+0130, which takes quadratic time.
    return name.replace("\u0130", "i\u0307").toLowerCase(Locale.ROOT);
  }

  /**
   * Returns {@code text} for comparison with keywords. Longer text is unchanged, because converting
   * a literal with many Greek sigmas to lower case takes quadratic time.
   */
  public static String foldKeyword(String text) {
    int maxKeywordLength = 64;
    return text.length() > maxKeywordLength ? text : foldCase(text);
  }

  public static List<String> getNameParts(NameContext name) {
    return name.getRuleContexts(ParserRuleContext.class).stream()
        .map(Syntax::getIdentifier)
        .toList();
  }

  /** Returns the dotted, lower-case name of a table or view. */
  public static String getObjectName(NameContext name) {
    return foldCase(String.join(".", getNameParts(name)));
  }

  public static List<String> getColumnNames(@Nullable ColumnNamesContext names) {
    return names == null
        ? List.of()
        : names.identifier().stream().map(Syntax::getIdentifier).toList();
  }

  public static List<String> getCreatedColumnNames(CreateContext syntax) {
    return syntax.createdColumns() == null
        ? List.of()
        : syntax.createdColumns().identifier().stream().map(Syntax::getIdentifier).toList();
  }

  /** Returns an empty string without a comment. */
  public static String getComment(@Nullable CommentContext comment) {
    return comment == null ? "" : getStringValue(comment.string());
  }

  public static String getStringValue(StringContext string) {
    if (!string.SPARK_STRING().isEmpty()) {
      return string.SPARK_STRING().stream()
          .map(part -> SparkStrings.decodeLiteral(part.getText()))
          .collect(Collectors.joining());
    }
    String text = string.getText();
    if (string.DOLLAR_STRING() != null) {
      return text.substring(2, text.length() - 2);
    }
    if (string.ESCAPE_STRING() == null) {
      return removeQuotes(text);
    }
    try {
      return EscapeStrings.decodeEscapes(text.substring(2, text.length() - 1));
    } catch (IllegalArgumentException | CharacterCodingException _) {
      throw SqlException.createInvalid(string, "Invalid Unicode escape in " + text);
    }
  }

  /** Returns the text of {@code syntax} as written, with its white space and comments. */
  public static String getSourceText(ParserRuleContext syntax) {
    return syntax
        .getStart()
        .getInputStream()
        .getText(Interval.of(syntax.getStart().getStartIndex(), syntax.getStop().getStopIndex()));
  }

  /** Returns the first node of an expression that is not just parentheses or a precedence level. */
  public static ParserRuleContext unwrapExpression(ParserRuleContext expression) {
    ParserRuleContext node = expression;
    while (true) {
      if (node instanceof ParenthesizedContext list
          && list.ROW() == null
          && list.expressions().expression().size() == 1) {
        node = list.expressions().expression(0);
      } else if (!(node instanceof ValueContext) && node.getChildCount() == 1) {
        node = (ParserRuleContext) node.getChild(0);
      } else {
        return node;
      }
    }
  }

  /** Returns the arguments of a call, none of which may be named or a lambda. */
  public static List<ExpressionContext> getPositionalArguments(
      @Nullable ArgumentsContext arguments) {
    return getArguments(arguments).stream().map(Syntax::getPositionalArgument).toList();
  }

  public static ExpressionContext getPositionalArgument(ArgumentContext argument) {
    if (argument.ARGUMENT_STAR() != null) {
      throw SqlException.createUnsupported(argument, "* as an argument of this function");
    } else if (argument.getChildCount() > 1) {
      throw SqlException.createInvalid(
          argument,
          (argument.label() != null ? "A named argument" : "A lambda") + " is not allowed here");
    }
    return argument.expression();
  }

  public static List<ArgumentContext> getArguments(@Nullable ArgumentsContext arguments) {
    return arguments == null ? List.of() : arguments.argument();
  }

  /** Returns whether an enclosing lambda declares the first part of {@code reference}. */
  public static boolean isLambdaParameter(ColumnReferenceContext reference) {
    String name = getIdentifier(reference.name().identifier());
    return Stream.iterate(reference.getParent(), Objects::nonNull, ParserRuleContext::getParent)
        .anyMatch(node ->
            node instanceof ArgumentContext argument
                && argument.lambdaParameters() != null
                && argument.lambdaParameters().identifier().stream()
                    .map(Syntax::getIdentifier)
                    .anyMatch(name::equalsIgnoreCase));
  }

  /** Returns whether the function {@code name} takes a lambda. */
  public static boolean isHigherOrderFunction(String name) {
    return HIGHER_ORDER_FUNCTION.matcher(name).matches();
  }

  /** Returns the elements if {@code expression} is a list literal that is not empty. */
  public static @Nullable ExpressionsContext findListElements(ParserRuleContext expression) {
    return unwrapExpression(expression) instanceof ListLiteralContext literal
            && literal.list().comprehension() == null
        ? literal.list().expressions()
        : null;
  }

  /** Returns the fields of a row constructor, or any other expression as a single field. */
  public static List<? extends ParserRuleContext> getRowFields(ParserRuleContext expression) {
    return unwrapExpression(expression) instanceof ParenthesizedContext row
        ? row.expressions().expression()
        : List.of(expression);
  }

  /** Returns the nodes of {@code nodeClass} at or below {@code root}, in text order. */
  public static <T> List<T> findNodes(ParserRuleContext root, Class<T> nodeClass) {
    List<T> nodes = new ArrayList<>();
    collectNodes(root, nodeClass, nodes);
    return nodes;
  }

  private static <T> void collectNodes(ParserRuleContext node, Class<T> nodeClass, List<T> nodes) {
    if (nodeClass.isInstance(node)) {
      nodes.add(nodeClass.cast(node));
    }
    for (ParserRuleContext child : node.getRuleContexts(ParserRuleContext.class)) {
      collectNodes(child, nodeClass, nodes);
    }
  }

  private static String removeQuotes(String text) {
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }
}
