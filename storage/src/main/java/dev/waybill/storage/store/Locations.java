package dev.waybill.storage.store;

/** Compares store locations: paths, and {@code file://} and {@code s3://} URIs. */
public final class Locations {
  private Locations() {}

  /** Returns the form of {@code location} that does not depend on the working directory. */
  public static String toAbsolute(String location) {
    return ObjectStores.open(location).getUri();
  }

  /** Returns whether {@code child} is {@code parent} or lies below it, after resolving links. */
  public static boolean contains(String parent, String child) {
    return CanonicalUris.toPrefix(child).startsWith(CanonicalUris.toPrefix(parent));
  }
}
