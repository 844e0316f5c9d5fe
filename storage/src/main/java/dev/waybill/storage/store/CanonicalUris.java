package dev.waybill.storage.store;

import java.io.IOException;
import java.nio.file.Path;

/** Gives every spelling of a location one form. */
public final class CanonicalUris {
  private CanonicalUris() {}

  /**
   * Returns {@code location} without symbolic links and with a final slash, so that it is a prefix
   * of the result for each location below it. The result only serves comparisons.
   */
  public static String toPrefix(String location) {
    String uri = ObjectStores.open(location).getUri();
    String canonical =
        uri.startsWith("/")
            ? resolveLinks(Path.of(uri)).toString()
            : Path.of(uri).normalize().toString();
    return canonical.endsWith("/") ? canonical : canonical + "/";
  }

  private static Path resolveLinks(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      Path parent = path.getParent();
      return parent == null ? path : resolveLinks(parent).resolve(path.getFileName()).normalize();
    }
  }
}
