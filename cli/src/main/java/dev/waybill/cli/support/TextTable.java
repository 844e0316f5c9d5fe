package dev.waybill.cli.support;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Formats rows as aligned columns, whose widths come from the header and the first rows. */
public final class TextTable {
  private final int[] widths;
  private final BitSet rightAlignedColumns;

  public TextTable(List<String> header, List<List<String>> firstRows, BitSet rightAlignedColumns) {
    this.rightAlignedColumns = rightAlignedColumns;
    widths = header.stream().mapToInt(TextTable::getWidth).toArray();
    for (List<String> row : firstRows) {
      Arrays.setAll(widths, index -> Math.max(widths[index], getWidth(row.get(index))));
    }
  }

  /** Prints a small left-aligned table to standard output. */
  public static void printTable(List<String> header, List<List<String>> rows) {
    var table = new TextTable(header, rows, new BitSet());
    System.out.println(table.formatRow(header));
    System.out.println(table.formatSeparator());
    rows.forEach(row -> System.out.println(table.formatRow(row)));
  }

  public String formatSeparator() {
    return Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("-+-"));
  }

  public String formatRow(List<String> cells) {
    var line = new StringJoiner(" | ");
    for (int index = 0; index < widths.length; index++) {
      String text = Terminals.escapeControlCharacters(cells.get(index));
      String padding =
          " ".repeat(Math.max(0, widths[index] - text.codePointCount(0, text.length())));
      line.add(
          rightAlignedColumns.get(index)
              ? padding + text
              : index == widths.length - 1 ? text : text + padding);
    }
    return line.toString();
  }

  private static int getWidth(String cell) {
    return (int) Terminals.escapeControlCharacters(cell).codePoints().count();
  }
}
