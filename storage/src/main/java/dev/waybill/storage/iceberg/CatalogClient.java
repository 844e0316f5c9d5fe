package dev.waybill.storage.iceberg;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.metastore.Metastore;
import dev.waybill.storage.metastore.Metastores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.auth.AuthProperties;
import org.apache.iceberg.rest.auth.OAuth2Properties;
import org.jspecify.annotations.Nullable;

/**
 * One REST catalog or metastore, which is contacted at its first use. Thread-safe.
 *
 * <p>The query of its URL holds client properties, such as {@code warehouse}. Secrets come from the
 * variables {@code WAYBILL_CATALOG_NAME_TOKEN} and {@code WAYBILL_CATALOG_NAME_CREDENTIAL}.
 */
final class CatalogClient {
  private static final Pattern URL =
      Pattern.compile("((?:https?|glue|thrift)://[^?@\\s]+)(?:\\?(.+))?");
  private static final List<String> SECRET_KEYS =
      List.of(OAuth2Properties.TOKEN, OAuth2Properties.CREDENTIAL);
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          RESTCatalogProperties.METRICS_REPORTING_ENABLED,
          "false",
          "rest.client.max-retries",
          "3",
          "rest.client.connection-timeout-ms",
          "10000",
          "rest.client.socket-timeout-ms",
          "60000");

  private static final int CLOSE_DELAY_MINUTES = 10;

  private final String name;
  private final String url;
  private final Map<String, String> environment;
  private @Nullable RESTCatalog catalog;
  private @Nullable MetastoreCatalog metastoreCatalog;

  CatalogClient(String name, String url, Map<String, String> environment) {
    this.name = name.toLowerCase(Locale.ROOT);
    this.url = url;
    this.environment = environment;
  }

  /**
   * Returns the client properties in {@code url}. No message repeats it, since it may hold a
   * secret.
   */
  static Map<String, String> parseUrl(String name, String url) {
    Matcher parts = URL.matcher(url);
    if (!name.matches("[A-Za-z_]\\w*") || !parts.matches()) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The catalog '%s' requires a name of letters, digits and underscores, and an http://, https://, glue:// or thrift:// URL without a user name"
              .formatted(name));
    }
    if (name.matches("(?i)main|public")) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The catalog name '%s' is reserved for the default schema".formatted(name));
    }
    Map<String, String> properties = new HashMap<>();
    try {
      Optional.ofNullable(parts.group(2))
          .map(RESTUtil::decodeFormData)
          .ifPresent(properties::putAll);
    } catch (IllegalArgumentException _) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The URL of the catalog %s has a malformed query; expected KEY=VALUE&..."
              .formatted(name));
    }
    if (Metastores.isMetastoreUri(url)) {
      Metastores.validateUri(name, parts.group(1), properties);
    }
    properties.put(CatalogProperties.URI, parts.group(1));
    RequestSigner.validateProperties(name, properties);
    for (String key : SECRET_KEYS) {
      if (properties.containsKey(key)) {
        throw new WaybillException(
            ErrorCode.INVALID_ARGUMENT,
            "The URL of the catalog %s must not contain its %s; set %s for the coordinator"
                .formatted(name, key, getVariableName(name, key)));
      }
    }
    return properties;
  }

  String getUrl() {
    return url;
  }

  /**
   * Returns the table with the namespace and name {@code parts} in any letter case. An absent table
   * has the spelling of its namespace.
   */
  CatalogTable locateTable(List<String> parts) {
    if (Metastores.isMetastoreUri(url)) {
      return new CatalogTable(
          openMetastore(),
          TableIdentifier.of(
              parts.stream().map(part -> part.toLowerCase(Locale.ROOT)).toArray(String[]::new)));
    }
    return runRequests(client -> {
      TableIdentifier requested = TableIdentifier.of(parts.toArray(String[]::new));
      List<Namespace> namespaces = listSpellings(client, requested.namespace());
      List<TableIdentifier> matches =
          namespaces.stream()
              .flatMap(namespace -> listCandidates(() -> client.listTables(namespace)).stream())
              .filter(table -> table.name().equalsIgnoreCase(requested.name()))
              .distinct()
              .toList();
      if (matches.isEmpty()) {
        matches =
            namespaces.stream()
                .map(namespace -> TableIdentifier.of(namespace, requested.name()))
                .toList();
      }
      if (matches.size() > 1) {
        throw new WaybillException(
            ErrorCode.SCHEMA_CONFLICT,
            "Table name '%s.%s' is ambiguous: it names %s".formatted(name, requested, matches));
      }
      return new CatalogTable(client, matches.getFirst());
    });
  }

  /** Returns the namespaces that equal {@code namespace} in any letter case, or else itself. */
  private static List<Namespace> listSpellings(RESTCatalog client, Namespace namespace) {
    if (namespace.isEmpty()) {
      return List.of(namespace);
    }
    List<Namespace> matches =
        listSpellings(
                client, Namespace.of(Arrays.copyOf(namespace.levels(), namespace.length() - 1)))
            .stream()
            .flatMap(parent -> listCandidates(() -> client.listNamespaces(parent)).stream())
            .filter(child -> child.toString().equalsIgnoreCase(namespace.toString()))
            .distinct()
            .toList();
    return matches.isEmpty() ? List.of(namespace) : matches;
  }

  /** A dropped or inaccessible namespace has no visible children. */
  private static <T> List<T> listVisible(Supplier<List<T>> listing) {
    try {
      return listing.get();
    } catch (NoSuchNamespaceException | ForbiddenException | UnsupportedOperationException _) {
      return List.of();
    }
  }

  /** A catalog that refuses listings still has the tables whose names are in lower case. */
  static <T> List<T> listCandidates(Supplier<List<T>> listing) {
    try {
      return listVisible(listing);
    } catch (RESTException | IllegalArgumentException e) {
      if (IcebergErrors.isAuthenticationFailure(e)
          || IcebergErrors.translateFailure("", e).getCode().isRetryable()) {
        throw e;
      }
      return List.of();
    }
  }

  List<String> listTableNames() {
    List<TableIdentifier> tables =
        Metastores.isMetastoreUri(url)
            ? listAllTables(openMetastore())
            : runRequests(CatalogClient::listAllTables);
    return tables.stream().map(table -> name + "." + table).toList();
  }

  static List<TableIdentifier> listAllTables(Catalog catalog) {
    return catalog instanceof RESTCatalog client
        ? listTables(client, Namespace.empty())
        : catalog.listTables(Namespace.empty());
  }

  Optional<Metastore> findMetastore() {
    return Metastores.isMetastoreUri(url)
        ? Optional.of(openMetastore().getMetastore())
        : Optional.empty();
  }

  private synchronized MetastoreCatalog openMetastore() {
    if (metastoreCatalog == null) {
      Map<String, String> properties = createProperties();
      metastoreCatalog =
          new MetastoreCatalog(
              name,
              Metastores.openMetastore(
                  name,
                  Objects.requireNonNull(properties.get(CatalogProperties.URI)),
                  properties,
                  () -> RequestSigner.extractCredentials(name, properties)));
    }
    return metastoreCatalog;
  }

  private static List<TableIdentifier> listTables(RESTCatalog client, Namespace parent) {
    List<TableIdentifier> tables = new ArrayList<>();
    if (!parent.isEmpty()) {
      tables.addAll(listVisible(() -> client.listTables(parent)));
    }
    listVisible(() -> client.listNamespaces(parent)).stream()
        .filter(child -> child.length() > parent.length())
        .forEach(child -> tables.addAll(listTables(client, child)));
    return tables;
  }

  private <T> T runRequests(Function<RESTCatalog, T> requests) {
    String uri = parseUrl(name, url).get(CatalogProperties.URI);
    return IcebergErrors.runRead(
        "the catalog %s at %s".formatted(name, uri),
        () -> {
          RESTCatalog client = connectCatalog();
          try {
            return requests.apply(client);
          } catch (RESTException e) {
            if (!IcebergErrors.isAuthenticationFailure(e)) {
              throw e;
            }
            // The library stops renewing a token after one renewal has failed.
            discardClient(client);
            return requests.apply(connectCatalog());
          }
        });
  }

  /** Closes {@code client} once the requests of other threads have ended. */
  private synchronized void discardClient(RESTCatalog client) {
    if (client.equals(catalog)) {
      catalog = null;
      CompletableFuture.delayedExecutor(CLOSE_DELAY_MINUTES, TimeUnit.MINUTES)
          .execute(() -> {
            try {
              client.close();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }

  private synchronized RESTCatalog connectCatalog() {
    if (catalog == null) {
      Map<String, String> properties = createProperties();
      var client = new ObjectStoreRestCatalog(RequestSigner.extractSigner(name, properties));
      client.initialize(name, properties);
      catalog = client;
    }
    return catalog;
  }

  private Map<String, String> createProperties() {
    Map<String, String> properties = new HashMap<>(DEFAULT_PROPERTIES);
    properties.putAll(parseUrl(name, url));
    for (String key : SECRET_KEYS) {
      String secret = environment.getOrDefault(getVariableName(name, key), "");
      if (!secret.isBlank()) {
        properties.put(key, secret.strip());
        properties.putIfAbsent(AuthProperties.AUTH_TYPE, AuthProperties.AUTH_TYPE_OAUTH2);
      }
    }
    return properties;
  }

  private static String getVariableName(String name, String key) {
    return "WAYBILL_CATALOG_%s_%s".formatted(name, key).toUpperCase(Locale.ROOT);
  }

  /** Ignores the {@code io-impl} of a server, which names a class that Waybill does not have. */
  private static final class ObjectStoreRestCatalog extends RESTCatalog {

    private final Optional<RequestSigner> signer;

    ObjectStoreRestCatalog(Optional<RequestSigner> signer) {
      this.signer = signer;
    }

    @Override
    protected RESTSessionCatalog newSessionCatalog(
        Function<Map<String, String>, RESTClient> clientBuilder) {
      return new RESTSessionCatalog(
          clientBuilder.andThen(client -> CatalogHttpClient.wrapTransport(client, signer)),
          (_, _) -> new ObjectStoreFileIo());
    }
  }
}
