package dev.waybill.connect.result;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import com.google.common.html.HtmlEscapers;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.MapType;
import dev.waybill.common.type.StructType;
import dev.waybill.connect.type.Constant;
import dev.waybill.sql.rewrite.Lists;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats rows as {@code DataFrame.show} prints them. */
public final class TableFormatter {
  private static final int MIN_COLUMN_WIDTH = 3;
  private static final String ELLIPSIS = "...";
  private static final Pattern WIDE_CHARACTER =
      Pattern.compile(
          "[\\u1100-\\u115F\\u2E80-\\uA4CF\\uAC00-\\uD7A3\\uF900-\\uFAFF\\uFE10-\\uFE19\\uFE30-\\uFE6F\\uFF00-\\uFF60\\uFFE0-\\uFFE6]");
  private static final Escaper CONTROL_ESCAPER =
      Escapers.builder()
          .addEscape('\n', "\\n")
          .addEscape('\r', "\\r")
          .addEscape('\t', "\\t")
          .addEscape('\f', "\\f")
          .addEscape('\b', "\\b")
          .addEscape('\013', "\\v")
          .addEscape('\007', "\\a")
          .build();

  private final DialectOptions options;
  private final int maxLength;
  private final List<String> header;
  private final List<List<String>> rows;
  private final String footer;

  /**
   * @param values has more than {@code maxRowCount} rows if the DataFrame does
   * @param maxLength the length to which a value is truncated, if it is positive
   */
  public TableFormatter(
      DialectOptions options,
      List<String> names,
      List<List<Constant>> values,
      int maxRowCount,
      int maxLength) {
    this.options = options;
    this.maxLength = maxLength;
    header = Lists.map(names, CONTROL_ESCAPER::escape);
    rows =
        values.stream()
            .limit(maxRowCount)
            .map(row -> Lists.map(row.subList(0, names.size()), this::formatCell))
            .toList();
    footer =
        values.size() > maxRowCount
            ? "only showing top %d row%s".formatted(maxRowCount, maxRowCount == 1 ? "" : "s")
            : "";
  }

  public String formatGrid() {
    List<List<String>> lines = concatenate(List.of(header), rows);
    List<Integer> widths =
        IntStream.range(0, header.size())
            .mapToObj(index -> computeMaxWidth(Lists.map(lines, line -> line.get(index))))
            .toList();
    String border = widths.stream().map("-"::repeat).collect(Collectors.joining("+", "+", "+\n"));
    List<String> texts =
        Lists.map(
            lines,
            line ->
                Streams.zip(
                        line.stream(),
                        widths.stream(),
                        (cell, width) -> padCell(cell, width, maxLength > 0))
                    .collect(Collectors.joining("|", "|", "|\n")));
    return border
        + texts.getFirst()
        + border
        + String.join("", texts.subList(1, texts.size()))
        + border
        + footer;
  }

  public String formatRecords() {
    int nameWidth = computeMaxWidth(header);
    int valueWidth = computeMaxWidth(rows.stream().flatMap(List::stream).toList());
    var text = new StringBuilder();
    for (int index = 0; index < rows.size(); index++) {
      text.append(
              Strings.padEnd("-RECORD " + index, nameWidth + valueWidth + "  |  ".length(), '-'))
          .append('\n');
      Streams.forEachPair(
          header.stream(),
          rows.get(index).stream(),
          (name, cell) ->
              text.append(
                  " %s | %s \n"
                      .formatted(
                          padCell(name, nameWidth, false), padCell(cell, valueWidth, false))));
    }
    return text + (rows.isEmpty() ? "(0 rows)" : footer);
  }

  public String formatHtml() {
    return "<table border='1'>\n"
        + formatHtmlRow("th", header)
        + String.join("", Lists.map(rows, row -> formatHtmlRow("td", row)))
        + "</table>\n"
        + (footer.isEmpty() ? "" : footer + "\n");
  }

  private static String formatHtmlRow(String tag, List<String> cells) {
    return "<tr>"
        + String.join(
            "",
            Lists.map(
                cells,
                cell -> "<%s>%s</%s>".formatted(tag, HtmlEscapers.htmlEscaper().escape(cell), tag)))
        + "</tr>\n";
  }

  private String formatCell(Constant value) {
    String text = CONTROL_ESCAPER.escape(formatValue(value));
    if (maxLength <= 0 || text.length() <= maxLength) {
      return text;
    }
    return maxLength <= ELLIPSIS.length()
        ? text.substring(0, maxLength)
        : text.substring(0, maxLength - ELLIPSIS.length()) + ELLIPSIS;
  }

  /**
   * This differs from a cast to a string for NULL, bytes and decimals, also inside nested values.
   */
  private String formatValue(Constant constant) {
    return switch (constant.value()) {
      case null -> "NULL";
      case String text -> text;
      case byte[] bytes -> "[" + HexFormat.ofDelimiter(" ").withUpperCase().formatHex(bytes) + "]";
      case BigDecimal number -> number.toPlainString();
      case List<?> _ when constant.type() instanceof MapType ->
          "{"
              + String.join(
                  ", ", Lists.map(constant.getChildren(), entry -> joinChildren(entry, " -> ")))
              + "}";
      case List<?> _ ->
          (constant.type() instanceof StructType ? "{%s}" : "[%s]")
              .formatted(joinChildren(constant, ", "));
      default -> constant.castToString(options);
    };
  }

  private String joinChildren(Constant constant, String separator) {
    return String.join(separator, Lists.map(constant.getChildren(), this::formatValue));
  }

  private static String padCell(String cell, int width, boolean alignsRight) {
    String padding = " ".repeat(width - computeWidth(cell));
    return alignsRight ? padding + cell : cell + padding;
  }

  private static int computeMaxWidth(List<String> cells) {
    return cells.stream()
        .mapToInt(TableFormatter::computeWidth)
        .reduce(MIN_COLUMN_WIDTH, Math::max);
  }

  private static int computeWidth(String cell) {
    return cell.length() + (int) WIDE_CHARACTER.matcher(cell).results().count();
  }
}
