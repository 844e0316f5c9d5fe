package dev.waybill.testing.write;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.waybill.common.thread.ThreadPools;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NamespaceNotEmptyException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.RenameTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;

/**
 * A REST catalog on loopback, with the library's own request handlers and a hook around each
 * commit.
 */
public final class TestRestCatalog implements AutoCloseable {
  /** Decides when and whether a commit is applied. An exception loses the response. */
  interface CommitInterceptor {
    Object interceptCommit(Supplier<Object> commit);
  }

  /** Makes an interceptor answer with an error. Status 503 has the header Retry-After. */
  static final class StatusException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    StatusException(int status) {
      super("status " + status);
      this.status = status;
    }
  }

  /** The errors with which the next requests for a table's metadata are answered. */
  final Queue<StatusException> loadFailures = new ConcurrentLinkedQueue<>();

  volatile boolean refusesListings;

  /** Receive each request that creates or drops a namespace. */
  volatile CommitInterceptor namespaceCreationInterceptor = Supplier::get;

  volatile CommitInterceptor namespaceDropInterceptor = Supplier::get;

  final InMemoryCatalog catalog = new InMemoryCatalog();

  private final Queue<CommitInterceptor> interceptors = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final ObjectMapper mapper =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
  private final HttpServer server;
  private final HttpContext context;

  /** Starts a catalog with the namespace {@code db}. */
  public TestRestCatalog(Path warehouse) throws IOException {
    RESTSerializers.registerAll(mapper);
    catalog.initialize("test", Map.of(CatalogProperties.WAREHOUSE_LOCATION, warehouse.toString()));
    catalog.createNamespace(Namespace.of("db"));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    context = server.createContext("/v1/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void addFilter(Filter filter) {
    context.getFilters().add(filter);
  }

  /** Passes one further commit to {@code interceptor}. */
  void interceptNextCommit(CommitInterceptor interceptor) {
    interceptors.add(interceptor);
  }

  @Override
  public void close() {
    server.stop(0);
    // A handler writes metadata files into the directory that the test deletes next.
    ThreadPools.stopPools(executor);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    int status = 200;
    Object response;
    try {
      response = handleRequest(exchange, exchange.getRequestURI().getPath().split("/", -1));
    } catch (NoSuchTableException
        | NoSuchNamespaceException
        | AlreadyExistsException
        | NamespaceNotEmptyException
        | CommitFailedException
        | UnsupportedOperationException
        | StatusException
        | IllegalArgumentException
        | ForbiddenException e) {
      status =
          switch (e) {
            case NoSuchTableException _, NoSuchNamespaceException _ -> 404;
            case StatusException error -> error.status;
            case IllegalArgumentException _ -> 400;
            case ForbiddenException _ -> 403;
            case UnsupportedOperationException _ -> 406;
            default -> 409;
          };
      response =
          ErrorResponse.builder()
              .responseCode(status)
              .withType(e.getClass().getSimpleName())
              .withMessage(e.getMessage())
              .build();
    }
    if (status == 503) {
      exchange.getResponseHeaders().set("Retry-After", "1");
    }
    if (response instanceof LoadTableResponse table && table.metadataLocation() != null) {
      // Time travel reads the file, which the catalog holds only in memory.
      saveMetadata(Path.of(table.metadataLocation()), table.tableMetadata());
    }
    byte[] body = mapper.writeValueAsBytes(response);
    exchange.getResponseHeaders().set("Connection", "close");
    exchange.sendResponseHeaders(status, body.length);
    try (exchange) {
      exchange.getResponseBody().write(body);
    }
  }

  private synchronized void saveMetadata(Path file, TableMetadata metadata) throws IOException {
    if (Files.notExists(file)) {
      Files.createDirectories(file.getParent());
      Files.writeString(file, TableMetadataParser.toJson(metadata));
    }
  }

  private Object handleRequest(HttpExchange exchange, String[] path) throws IOException {
    if (path[2].equals("config")) {
      return ConfigResponse.builder().build();
    } else if (path.length == 3 && exchange.getRequestMethod().equals("POST")) {
      CreateNamespaceRequest request =
          mapper.readValue(exchange.getRequestBody(), CreateNamespaceRequest.class);
      return namespaceCreationInterceptor.interceptCommit(
          () -> CatalogHandlers.createNamespace(catalog, request));
    } else if (path.length == 3) {
      if (refusesListings) {
        throw new StatusException(405);
      }
      return CatalogHandlers.listNamespaces(catalog, Namespace.empty());
    }
    if (path[2].equals("tables")) {
      RenameTableRequest request =
          mapper.readValue(exchange.getRequestBody(), RenameTableRequest.class);
      return interceptCommit(() -> {
        CatalogHandlers.renameTable(catalog, request);
        return true;
      });
    }
    Namespace namespace = Namespace.of(path[3]);
    if (path.length == 4 && exchange.getRequestMethod().equals("DELETE")) {
      return namespaceDropInterceptor.interceptCommit(() -> {
        CatalogHandlers.dropNamespace(catalog, namespace);
        return true;
      });
    } else if (path.length == 5 && exchange.getRequestMethod().equals("GET")) {
      return CatalogHandlers.listTables(catalog, namespace);
    } else if (path.length == 5) {
      CreateTableRequest request =
          mapper.readValue(exchange.getRequestBody(), CreateTableRequest.class);
      return request.stageCreate()
          ? CatalogHandlers.stageTableCreate(catalog, namespace, request)
          : CatalogHandlers.createTable(catalog, namespace, request);
    }
    TableIdentifier table = TableIdentifier.of(namespace, path[5]);
    StatusException failure =
        exchange.getRequestMethod().equals("GET") ? loadFailures.poll() : null;
    if (failure != null) {
      throw failure;
    }
    return switch (exchange.getRequestMethod()) {
      case "GET" ->
          CatalogHandlers.loadTable(catalog, table, RESTCatalogProperties.SnapshotMode.ALL);
      case "DELETE" -> interceptCommit(() -> catalog.dropTable(table, /* purge= */ false));
      default -> {
        UpdateTableRequest request =
            mapper.readValue(exchange.getRequestBody(), UpdateTableRequest.class);
        yield interceptCommit(() -> CatalogHandlers.updateTable(catalog, table, request));
      }
    };
  }

  private Object interceptCommit(Supplier<Object> commit) {
    return Objects.<CommitInterceptor>requireNonNullElse(interceptors.poll(), Supplier::get)
        .interceptCommit(commit);
  }
}
