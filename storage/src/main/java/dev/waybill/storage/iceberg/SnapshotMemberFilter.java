package dev.waybill.storage.iceberg;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;

/**
 * Removes the history from a REST catalog's description of a table, without holding it in memory.
 */
final class SnapshotMemberFilter {
  private static final JsonFactory JSON = new JsonFactory();

  /** That of the members of {@code metadata}. */
  private static final int MEMBER_DEPTH = 2;

  private static final Set<String> MEMBER_NAMES =
      Set.of(
          "snapshots",
          "current-snapshot-id",
          "refs",
          "snapshot-log",
          "metadata-log",
          "statistics",
          "partition-statistics");

  private SnapshotMemberFilter() {}

  static byte[] removeSnapshots(InputStream response) throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonParser parser = JSON.createParser(response);
        JsonGenerator generator = JSON.createGenerator(output)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.FIELD_NAME
            && parser.getParsingContext().getNestingDepth() == MEMBER_DEPTH
            && MEMBER_NAMES.contains(parser.currentName())) {
          parser.nextToken();
          parser.skipChildren();
        } else {
          generator.copyCurrentEventExact(parser);
        }
      }
    }
    return output.toByteArray();
  }
}
