package dev.waybill.connect.type;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Type;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlParser.SelectClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.connect.proto.DataType;

/** Quotes, splits and parses pieces of Spark SQL. */
public final class SqlText {
  /** The syntax does not depend on the other settings. */
  public static final DialectOptions SPARK_SYNTAX =
      DialectOptions.of(Map.of(QuerySettings.SQL_DIALECT.key(), "spark"));

  private static final Pattern NAME_PART =
      Pattern.compile("\\G(?:`((?:[^`]++|``)*+)`|([^`.]+))(?:\\.(?!\\z)|\\z)");

  private SqlText() {}

  public static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Replaces the package of a data source, which older jobs name, by its format. */
  public static String shortenFormatName(String format) {
    return format.replaceFirst(
        "^(com\\.databricks\\.spark|org\\.apache\\.spark\\.sql)\\.(?=\\w+$)", "");
  }

  /**
   * Returns a literal that neither variable substitution nor the conversion of line ends changes.
   */
  public static String quoteString(String text) {
    return "'"
        + text.replace("\\", "\\\\").replace("'", "\\'").replace("\r", "\\r").replace("${", "$\\{")
        + "'";
  }

  public static String formatCast(String sql, Type type) {
    return "CAST(" + sql + " AS " + DataTypes.formatType(type) + ")";
  }

  /** {@code nullability} is the text of {@link NullabilityTracker#DECLARATION_NAME}. */
  public static String declareNullability(String sql, String nullability) {
    return "%s(%s, '%s')".formatted(NullabilityTracker.DECLARATION_NAME, sql, nullability);
  }

  /** Declares the nested nullability of {@code type}, unless it allows NULL everywhere. */
  public static String declareParts(String sql, DataType type) {
    String parts = DataTypes.decodeNullability(type, true).formatText().substring(1);
    return parts.contains("!") ? declareNullability(sql, "=" + parts) : sql;
  }

  public static String formatStruct(List<String> names, List<String> values) {
    return IntStream.range(0, names.size())
        .mapToObj(index -> quoteString(names.get(index)) + ", " + values.get(index))
        .collect(Collectors.joining(", ", "named_struct(", ")"));
  }

  /** Splits a name such as {@code a.`b.c`} at its dots. */
  public static List<String> splitName(String name) {
    List<MatchResult> parts = NAME_PART.matcher(name).results().toList();
    if (!name.isEmpty() && (parts.isEmpty() || parts.getLast().end() < name.length())) {
      throw Refusals.createInvalid(
          "INVALID_ATTRIBUTE_NAME_SYNTAX",
          "The name %s has an empty part or an unpaired backtick".formatted(name));
    }
    return name.isEmpty()
        ? List.of("")
        : Lists.map(
            parts,
            part -> part.group(1) == null ? part.group(2) : part.group(1).replace("``", "`"));
  }

  public static String quoteTableName(String name) {
    return String.join(".", Lists.map(splitName(name.strip()), SqlText::quoteName));
  }

  public static StatementContext parseStatement(String sql) {
    return StatementParser.parseStatement(sql, SPARK_SYNTAX);
  }

  /** Parses an expression with an optional alias, or a star. */
  public static SelectItemContext parseSelectItem(String text) {
    StatementContext statement = parseStatement("SELECT " + text);
    SelectClauseContext clause = Syntax.findNodes(statement, SelectClauseContext.class).getFirst();
    SelectItemContext item = clause.selectItem(0);
    if (clause.getChildCount() != 2 || !item.getStop().equals(statement.getStop())) {
      throw new WaybillException(
          ErrorCode.SYNTAX_ERROR, "Expected one expression, but found: " + text);
    }
    return item;
  }

  /**
   * Returns the text of {@code root}, in which each outermost node for which {@code replacer} has a
   * text is replaced. The nodes are visited in text order.
   */
  public static String replaceNodes(
      ParserRuleContext root, Function<ParserRuleContext, Optional<String>> replacer) {
    var text = new StringBuilder();
    int endIndex = appendReplacements(root, replacer, text, root.getStart().getStartIndex());
    return text.append(getText(root, endIndex, root.getStop().getStopIndex() + 1)).toString();
  }

  /**
   * {@code text} has the input before {@code startIndex}. Returns the index at which it then ends.
   */
  private static int appendReplacements(
      ParserRuleContext node,
      Function<ParserRuleContext, Optional<String>> replacer,
      StringBuilder text,
      int startIndex) {
    Optional<String> replacement = replacer.apply(node);
    if (replacement.isPresent()) {
      text.append(getText(node, startIndex, node.getStart().getStartIndex()))
          .append(replacement.get());
      return node.getStop().getStopIndex() + 1;
    }
    int endIndex = startIndex;
    for (ParserRuleContext child : node.getRuleContexts(ParserRuleContext.class)) {
      endIndex = appendReplacements(child, replacer, text, endIndex);
    }
    return endIndex;
  }

  private static String getText(ParserRuleContext node, int startIndex, int endIndex) {
    return node.getStart()
        .getInputStream()
        .getText(org.antlr.v4.runtime.misc.Interval.of(startIndex, endIndex - 1));
  }
}
