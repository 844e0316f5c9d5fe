package dev.waybill.server;

import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;

/** Compares store locations: paths, and {@code file://} and {@code s3://} URIs. */
public final class Locations {
  private Locations() {}

  /** Returns the form of {@code location} that does not depend on the working directory. */
  public static String toAbsolute(String location) {
    return ObjectStores.open(location).getUri();
  }

  /** Returns whether {@code child} is {@code parent} or lies below it, after resolving links. */
  public static boolean contains(String parent, String child) {
    return toCanonicalPrefix(child).startsWith(toCanonicalPrefix(parent));
  }

  private static String toCanonicalPrefix(String location) {
    String uri = toAbsolute(location);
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
