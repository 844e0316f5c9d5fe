package dev.waybill.storage.metastore;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** Opens the metastores {@code glue://REGION} and {@code thrift://HOST:PORT}. */
public final class Metastores {
  private static final Pattern GLUE_URI = Pattern.compile("glue://([a-z0-9-]+)/?");
  private static final Pattern HIVE_URI =
      Pattern.compile("thrift://([\\w.-]+|\\[[\\p{XDigit}:]+]):(\\d{1,5})/?");
  private static final String ENDPOINT = "endpoint";
  private static final String CATALOG_ID = "catalog-id";

  private Metastores() {}

  public static boolean isMetastoreUri(String uri) {
    return isGlueUri(uri) || uri.startsWith("thrift:");
  }

  public static boolean isGlueUri(String uri) {
    return uri.startsWith("glue:");
  }

  /** Throws INVALID_ARGUMENT unless {@link #openMetastore} accepts these arguments. */
  public static void validateUri(String name, String uri, Map<String, String> parameters) {
    boolean isValid =
        isGlueUri(uri)
            ? GLUE_URI.matcher(uri).matches()
                && Set.of(ENDPOINT, CATALOG_ID).containsAll(parameters.keySet())
                && parameters.getOrDefault(ENDPOINT, "https://host").matches("https?://[\\w.:/-]+")
            : HIVE_URI.matcher(uri).matches() && parameters.isEmpty();
    if (!isValid) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The URL of the catalog %s must have the form thrift://HOST:PORT, or glue://REGION with the optional parameters endpoint and catalog-id"
              .formatted(name));
    }
  }

  /** Contacts nothing. Only Glue requests {@code credentials}. */
  public static Metastore openMetastore(
      String name,
      String uri,
      Map<String, String> parameters,
      Supplier<AwsCredentialsProvider> credentials) {
    Matcher hive = HIVE_URI.matcher(uri);
    if (hive.matches()) {
      return new HiveMetastore(name, hive.group(1), Integer.parseInt(hive.group(2)));
    }
    String endpoint = parameters.get(ENDPOINT);
    return new GlueMetastore(
        name,
        GLUE_URI.matcher(uri).replaceFirst("$1"),
        endpoint == null ? null : URI.create(endpoint),
        parameters.get(CATALOG_ID),
        credentials.get());
  }
}
