package dev.waybill.sql.frontend.binder;

import dev.waybill.sql.frontend.parser.Syntax;
import java.util.Comparator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Proposes corrections for a misspelled name. */
final class Suggestions {
  private static final int MAX_SUGGESTION_COUNT = 3;
  private static final int MAX_EDIT_DISTANCE = 4;

  private Suggestions() {}

  /** Returns the message for an unknown {@code name}, with the most similar {@code candidates}. */
  static String describeUnknownName(String kind, String name, Stream<String> candidates) {
    var metric = new LevenshteinDistance(Math.clamp(name.length() / 2, 1, MAX_EDIT_DISTANCE));
    Function<String, Integer> distance =
        candidate -> metric.apply(Syntax.foldCase(name), Syntax.foldCase(candidate));
    String suggestions =
        candidates
            .distinct()
            .filter(candidate -> distance.apply(candidate) >= 0)
            .sorted(Comparator.comparing(distance).thenComparing(Comparator.naturalOrder()))
            .limit(MAX_SUGGESTION_COUNT)
            .map(candidate -> "\"" + candidate + "\"")
            .collect(Collectors.joining(" or "));
    return "%s \"%s\" does not exist".formatted(kind, name)
        + (suggestions.isEmpty() ? "" : "; did you mean " + suggestions + "?");
  }
}
