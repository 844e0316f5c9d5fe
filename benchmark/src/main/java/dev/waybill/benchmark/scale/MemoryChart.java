package dev.waybill.benchmark.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;

/** An SVG line chart of bytes by shuffle width, with logarithmic axes. */
final class MemoryChart {
  private static final List<String> COLORS = List.of("#c2410c", "#7c3aed", "#0369a1");
  private static final List<Integer> WIDTH_TICKS =
      List.of(500, 1000, 2500, 5000, 10_000, 20_000, 50_000, 100_000);
  private static final List<String> DECADE_LABELS =
      List.of("10 kB", "100 kB", "1 MB", "10 MB", "100 MB", "1 GB", "10 GB");
  private static final double MIN_BYTES = 1e4;
  private static final int LEFT = 70;
  private static final int RIGHT = 680;
  private static final int TOP = 70;
  private static final int BOTTOM = 370;
  private static final int LEGEND_ENTRY_WIDTH = 210;

  private final List<String> elements = new ArrayList<>();
  private int seriesCount;

  MemoryChart() {
    addText(
        (LEFT + RIGHT) / 2,
        24,
        "middle",
        "black",
        "Retained heap for the locations of one shuffle on 400 workers");
    addText((LEFT + RIGHT) / 2, BOTTOM + 42, "middle", "black", "Map tasks = reduce partitions");
    for (int decade = 0; decade < DECADE_LABELS.size(); decade++) {
      long y = computeY(MIN_BYTES * Math.pow(10, decade));
      elements.add("<path d='M%d %dH%d' stroke='#ddd'/>".formatted(LEFT, y, RIGHT));
      addText(LEFT - 8, y + 4, "end", "black", DECADE_LABELS.get(decade));
    }
    for (int width : WIDTH_TICKS) {
      addText(
          computeX(width),
          BOTTOM + 20,
          "middle",
          "black",
          String.format(Locale.ROOT, "%,d", width));
    }
  }

  void addSeries(String label, NavigableMap<Integer, Long> bytesByWidth) {
    String color = COLORS.get(seriesCount);
    addText(LEFT + (long) seriesCount * LEGEND_ENTRY_WIDTH, TOP - 18, "start", color, label);
    seriesCount++;
    List<String> points = new ArrayList<>();
    bytesByWidth.forEach((width, bytes) -> {
      long x = computeX(width);
      long y = computeY(bytes.doubleValue());
      points.add(x + "," + y);
      elements.add("<circle cx='%d' cy='%d' r='4' fill='%s'/>".formatted(x, y, color));
    });
    elements.add(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>"
            .formatted(String.join(" ", points), color));
  }

  String formatSvg() {
    return """
    <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 720 430' font-family='sans-serif' font-size='13'>
    <rect width='720' height='430' fill='white'/>
    %s
    </svg>
    """
        .formatted(String.join("\n", elements));
  }

  private void addText(long x, long y, String anchor, String color, String text) {
    elements.add(
        "<text x='%d' y='%d' text-anchor='%s' fill='%s'>%s</text>"
            .formatted(x, y, anchor, color, text));
  }

  private static long computeX(double width) {
    double minWidth = WIDTH_TICKS.getFirst();
    return LEFT
        + Math.round(
            (RIGHT - LEFT)
                * Math.log(width / minWidth)
                / Math.log(WIDTH_TICKS.getLast() / minWidth));
  }

  private static long computeY(double bytes) {
    return BOTTOM
        - Math.round((BOTTOM - TOP) * Math.log10(bytes / MIN_BYTES) / (DECADE_LABELS.size() - 1));
  }
}
