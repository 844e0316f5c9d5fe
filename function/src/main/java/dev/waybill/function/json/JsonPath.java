package dev.waybill.function.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JSONPath such as {@code $.a[0]}, a JSON Pointer such as {@code /a/0}, or a single key. */
public final class JsonPath {
  private static final Pattern STEP =
      Pattern.compile(
          "(?<descent>\\.\\*\\*|\\.(?=\\.[^\\[])|\\.\\.(?=\\[))|(?<members>\\.\\*)|(?<elements>\\[\\*])"
              + "|\\.\"(?<quoted>(?:[^\"\\\\]|\\\\.)++)\"|\\.(?<key>[^.\\[\"][^.\\[]*+)"
              + "|\\[(?<index>#|(?:#?-)?\\d{1,18})]",
          Pattern.DOTALL);
  private static final Pattern POINTER_INDEX = Pattern.compile("0|[1-9]\\d{0,17}");
  private static final long NO_INDEX = Long.MAX_VALUE;

  private enum Axis {
    CHILD,
    ALL_MEMBERS,
    ALL_ELEMENTS,
    ALL_CHILDREN,
    DESCENDANTS
  }

  /**
   * A CHILD step selects the member {@code key} of an object or the element {@code index} of an
   * array.
   */
  private static final class Step {
    final Axis axis;
    final byte @Nullable [] key;
    final long index;

    Step(Axis axis, @Nullable String key, long index) {
      this.axis = axis;
      this.key = key == null ? null : key.getBytes(UTF_8);
      this.index = index;
    }

    int findChild(JsonDocument document, int entry) {
      return key != null && (index == NO_INDEX || document.isObject(entry))
          ? document.findMember(entry, key)
          : document.findElement(entry, index);
    }
  }

  private final Step[] steps;
  private @Nullable CachedLookup lookup;

  /** Parses {@code text}, or throws an INVALID_ARGUMENT error. */
  public JsonPath(String text) {
    List<Step> parsedSteps = new ArrayList<>();
    if (text.startsWith("/")) {
      for (String token : text.substring(1).split("/", -1)) {
        parsedSteps.add(
            new Step(
                Axis.CHILD,
                token.replace("~1", "/").replace("~0", "~"),
                POINTER_INDEX.matcher(token).matches() ? Long.parseLong(token) : NO_INDEX));
      }
    } else {
      String path = expandKey(text);
      Matcher matcher = STEP.matcher(path);
      for (int position = 1; position < path.length(); position = matcher.end()) {
        if (!matcher.region(position, path.length()).lookingAt()) {
          throw new WaybillException(
              ErrorCode.INVALID_ARGUMENT,
              "Invalid JSON path '%s' at '%s'".formatted(text, path.substring(position)));
        }
        boolean selectsAllDescendants =
            matcher.group("members") != null && path.charAt(position - 1) == '.';
        parsedSteps.add(
            selectsAllDescendants
                ? new Step(Axis.ALL_CHILDREN, null, NO_INDEX)
                : parseStep(matcher));
      }
    }
    steps = parsedSteps.toArray(Step[]::new);
  }

  /** Returns the path that applies {@code first} and then {@code second}, if there is one. */
  public static Optional<String> concatenatePaths(String first, String second) {
    return Stream.of(first, second)
            .anyMatch(path -> path.startsWith("/") || new JsonPath(path).hasWildcard())
        ? Optional.empty()
        : Optional.of(expandKey(first) + expandKey(second).substring(1));
  }

  public boolean hasWildcard() {
    return Arrays.stream(steps).anyMatch(step -> step.axis != Axis.CHILD);
  }

  /** Returns the entry that a path without a wildcard selects, or {@link JsonDocument#ABSENT}. */
  int findValue(JsonDocument document, int root) {
    int entry = root;
    for (int index = 0; index < steps.length && entry != JsonDocument.ABSENT; index++) {
      entry = steps[index].findChild(document, entry);
    }
    return entry;
  }

  /** Like {@link #findValue}, for a path that is applied to many texts. Not thread-safe. */
  int findCachedValue(JsonDocument document, int root) {
    if (lookup == null) {
      lookup = new CachedLookup(this::findValue);
    }
    return lookup.findEntry(document, root);
  }

  /** Returns all selected entries. */
  List<Integer> findValues(JsonDocument document, int root) {
    List<Integer> entries = List.of(root);
    for (Step step : steps) {
      List<Integer> selected = new ArrayList<>();
      entries.forEach(entry -> applyStep(step, document, entry, selected));
      entries = selected;
    }
    return entries;
  }

  private static void applyStep(
      Step step, JsonDocument document, int entry, List<Integer> selected) {
    if (step.axis == Axis.CHILD) {
      int child = step.findChild(document, entry);
      if (child != JsonDocument.ABSENT) {
        selected.add(child);
      }
    } else if (step.axis == Axis.DESCENDANTS) {
      selected.add(entry);
      for (int index = selected.size() - 1; index < selected.size(); index++) {
        addChildren(document, selected.get(index), selected);
      }
    } else if ((step.axis != Axis.ALL_ELEMENTS && document.isObject(entry))
        || (step.axis != Axis.ALL_MEMBERS && document.isArray(entry))) {
      addChildren(document, entry, selected);
    }
  }

  private static void addChildren(JsonDocument document, int entry, List<Integer> selected) {
    for (int child = document.getFirstChild(entry);
        child < document.skipValue(entry);
        child = document.skipValue(child)) {
      selected.add(child);
    }
  }

  private static String expandKey(String path) {
    if (path.isEmpty()) {
      return "$";
    }
    return path.startsWith("$")
        ? path
        : "$.\"" + path.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }

  private static Step parseStep(Matcher matcher) {
    String index = matcher.group("index");
    String quoted = matcher.group("quoted");
    String key = matcher.group("key");
    if (index != null) {
      return new Step(
          Axis.CHILD, null, index.equals("#") ? NO_INDEX : Long.parseLong(index.replace("#", "")));
    } else if (quoted != null) {
      return new Step(Axis.CHILD, quoted.replaceAll("\\\\([\"\\\\])", "$1"), NO_INDEX);
    } else if (key != null) {
      return new Step(Axis.CHILD, key, NO_INDEX);
    } else if (matcher.group("descent") != null) {
      return new Step(Axis.DESCENDANTS, null, NO_INDEX);
    }
    return new Step(
        matcher.group("members") != null ? Axis.ALL_MEMBERS : Axis.ALL_ELEMENTS, null, NO_INDEX);
  }
}
