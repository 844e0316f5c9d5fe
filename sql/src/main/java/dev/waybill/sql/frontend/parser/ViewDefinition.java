package dev.waybill.sql.frontend.parser;

import dev.waybill.common.setting.DialectOptions;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query of a view, and the dialect in which it was created.
 *
 * <p>The stored text is the query alone for the default dialect and schema. Otherwise a versioned
 * header line precedes it. The header is not SQL, so a build without dialects refuses the view. It
 * is part of every digest of the view.
 *
 * @param temporaryNames for a temporary view, the names in its query that were temporary at its
 *     creation, which a further header line stores. Otherwise null
 */
public record ViewDefinition(
    String queryText, DialectOptions dialect, @Nullable Set<String> temporaryNames) {
  private static final String SCOPE_HEADER = "#temporary-names/1";
  private static final Pattern HEADER =
      Pattern.compile("#dialect/1 (\\w+) ansi=(\\w+) zone=(\\S+) loss=(\\w+)(?: schema=(\\S+))?\n");

  public static ViewDefinition decodeText(String storedText) {
    if (storedText.startsWith(SCOPE_HEADER)) {
      int lineEnd = storedText.indexOf('\n');
      ViewDefinition view = decodeText(storedText.substring(lineEnd + 1));
      return new ViewDefinition(
          view.queryText,
          view.dialect,
          Stream.of(storedText.substring(0, lineEnd).split(" "))
              .skip(1)
              .map(name -> URLDecoder.decode(name, StandardCharsets.UTF_8))
              .collect(Collectors.toSet()));
    }
    Matcher header = HEADER.matcher(storedText);
    return header.lookingAt()
        ? new ViewDefinition(
            storedText.substring(header.end()),
            new DialectOptions(
                DialectOptions.Language.valueOf(header.group(1)),
                Boolean.parseBoolean(header.group(2)),
                ZoneId.of(header.group(3)),
                Boolean.parseBoolean(header.group(4)),
                Objects.requireNonNullElse(header.group(5), DialectOptions.DEFAULT_SCHEMA),
                false),
            null)
        : new ViewDefinition(storedText, DialectOptions.DEFAULT, null);
  }

  public String encodeText() {
    return temporaryNames == null
        ? encodeQuery()
        : temporaryNames.stream()
                .sorted()
                .map(name -> " " + URLEncoder.encode(name, StandardCharsets.UTF_8))
                .collect(Collectors.joining("", SCOPE_HEADER, "\n"))
            + encodeQuery();
  }

  private String encodeQuery() {
    String schema =
        dialect.schema().equals(DialectOptions.DEFAULT_SCHEMA) ? "" : " schema=" + dialect.schema();
    return dialect.language() == DialectOptions.Language.DEFAULT && schema.isEmpty()
        ? queryText
        : "#dialect/1 %s ansi=%s zone=%s loss=%s%s\n%s"
            .formatted(
                dialect.language(),
                dialect.isAnsi(),
                dialect.zone(),
                dialect.allowsPrecisionLoss(),
                schema,
                queryText);
  }
}
