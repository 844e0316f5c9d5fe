package dev.waybill.storage.store;

import java.util.List;

/** Compares store locations: paths, and {@code file://} and {@code s3://} URIs. */
public final class Locations {
  /** The root that contains every location. */
  public static final String ANY_LOCATION = "*";

  private Locations() {}

  /** Returns whether one of {@code roots} contains {@code uri}. */
  public static boolean containsAny(List<String> roots, String uri) {
    return roots.stream().anyMatch(root -> root.equals(ANY_LOCATION) || contains(root, uri));
  }

  /** Returns the form of {@code location} that does not depend on the working directory. */
  public static String toAbsolute(String location) {
    return ObjectStores.open(location).getUri();
  }

  /** Returns whether {@code child} is {@code parent} or lies below it, after resolving links. */
  public static boolean contains(String parent, String child) {
    return CanonicalUris.toPrefix(child).startsWith(CanonicalUris.toPrefix(parent));
  }
}
