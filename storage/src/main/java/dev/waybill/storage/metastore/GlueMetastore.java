package dev.waybill.storage.metastore;

import com.google.common.base.Strings;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.metastore.MetastoreTable.Column;
import dev.waybill.storage.metastore.MetastoreTable.Partition;
import dev.waybill.storage.metastore.MetastoreTable.Storage;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.glue.GlueClient;
import software.amazon.awssdk.services.glue.model.ConcurrentModificationException;
import software.amazon.awssdk.services.glue.model.Database;
import software.amazon.awssdk.services.glue.model.EntityNotFoundException;
import software.amazon.awssdk.services.glue.model.SerDeInfo;
import software.amazon.awssdk.services.glue.model.StorageDescriptor;
import software.amazon.awssdk.services.glue.model.Table;

/** The AWS Glue Data Catalog of one region, through its own API. */
final class GlueMetastore implements Metastore {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(60);
  private static final String AUTHENTICATION_CODES =
      "AccessDenied.*|.*Signature.*|UnrecognizedClient.*|ExpiredToken.*|InvalidClientTokenId";

  private final String description;
  private final @Nullable String catalogId;
  private final GlueClient reader;

  /** It repeats no request, so that a rejection proves that an update was not applied. */
  private final GlueClient writer;

  /**
   * @param endpoint null for Amazon's endpoint of {@code region}
   * @param catalogId null for the account of {@code credentials}
   */
  GlueMetastore(
      String name,
      String region,
      @Nullable URI endpoint,
      @Nullable String catalogId,
      AwsCredentialsProvider credentials) {
    description = "the catalog %s in AWS Glue of %s".formatted(name, region);
    this.catalogId = catalogId;
    SdkHttpClient transport = Apache5HttpClient.create();
    Function<RetryStrategy, GlueClient> createClient =
        retries ->
            GlueClient.builder()
                .region(Region.of(region))
                .endpointOverride(endpoint)
                .credentialsProvider(credentials)
                .httpClient(transport)
                .overrideConfiguration(options ->
                    options.apiCallAttemptTimeout(ATTEMPT_TIMEOUT).retryStrategy(retries))
                .build();
    reader = createClient.apply(AwsRetryStrategy.standardRetryStrategy());
    writer = createClient.apply(AwsRetryStrategy.doNotRetry());
  }

  @Override
  public List<String> listDatabases() {
    return sendRequests(() ->
            reader.getDatabasesPaginator(request -> request.catalogId(catalogId)).stream()
                .flatMap(page -> page.databaseList().stream())
                .map(Database::name)
                .toList())
        .orElse(List.of());
  }

  @Override
  public List<String> listTables(String database) {
    return sendRequests(() ->
            reader
                .getTablesPaginator(request -> request.catalogId(catalogId).databaseName(database))
                .stream()
                .flatMap(page -> page.tableList().stream())
                .map(Table::name)
                .toList())
        .orElse(List.of());
  }

  @Override
  public Optional<MetastoreTable> findTable(String database, String name) {
    return sendRequests(() -> getTable(database, name))
        .map(table ->
            new MetastoreTable(
                database,
                name,
                Strings.nullToEmpty(table.tableType()),
                table.parameters(),
                convertColumns(
                    table.storageDescriptor() == null
                        ? List.of()
                        : table.storageDescriptor().columns()),
                convertColumns(table.partitionKeys()),
                convertStorage(table.storageDescriptor()),
                Strings.nullToEmpty(table.versionId())));
  }

  @Override
  public List<Partition> listPartitions(MetastoreTable table) {
    return sendRequests(() ->
            reader
                .getPartitionsPaginator(request ->
                    request
                        .catalogId(catalogId)
                        .databaseName(table.database())
                        .tableName(table.name())
                        .excludeColumnSchema(true))
                .stream()
                .flatMap(page -> page.partitions().stream())
                .map(partition ->
                    new Partition(
                        partition.values(), convertStorage(partition.storageDescriptor())))
                .toList())
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.TABLE_NOT_FOUND,
                "%s.%s was dropped from %s"
                    .formatted(table.database(), table.name(), description)));
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  /** An update replaces the whole entry, so it repeats the other members. */
  @Override
  public boolean replaceParameters(MetastoreTable table, Map<String, String> parameters) {
    if (table.version().isEmpty()) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "A commit requires the VersionId of %s, which %s does not return"
              .formatted(table.name(), description));
    }
    return sendRequests(
            () -> {
              Table current = getTable(table.database(), table.name());
              try {
                writer.updateTable(request ->
                    request
                        .catalogId(catalogId)
                        .databaseName(table.database())
                        .versionId(table.version())
                        .skipArchive(true)
                        .tableInput(input ->
                            input
                                .name(current.name())
                                .description(current.description())
                                .owner(current.owner())
                                .retention(current.retention())
                                .tableType(current.tableType())
                                .storageDescriptor(current.storageDescriptor())
                                .partitionKeys(
                                    current.hasPartitionKeys() ? current.partitionKeys() : null)
                                .parameters(parameters)));
                return true;
              } catch (ConcurrentModificationException _) {
                return false;
              }
            })
        .orElse(false);
  }

  private Table getTable(String database, String name) {
    return reader
        .getTable(request -> request.catalogId(catalogId).databaseName(database).name(name))
        .table();
  }

  /** Returns empty if the database or table of a request does not exist. */
  private <T> Optional<T> sendRequests(Supplier<T> requests) {
    try {
      return Optional.of(requests.get());
    } catch (EntityNotFoundException _) {
      return Optional.empty();
    } catch (SdkException e) {
      throw new WaybillException(
          classifyFailure(e),
          "A request to %s failed: %s".formatted(description, e.getMessage()),
          e);
    }
  }

  private static ErrorCode classifyFailure(SdkException failure) {
    if (!(failure instanceof AwsServiceException response)
        || response.isThrottlingException()
        || response.statusCode() / 100 != 4) {
      return ErrorCode.STORE_UNAVAILABLE;
    }
    String code = String.valueOf(response.awsErrorDetails().errorCode());
    if (response.statusCode() == 403 || code.matches(AUTHENTICATION_CODES)) {
      return ErrorCode.PERMISSION_DENIED;
    }
    // Glue also reports its timeouts and internal errors with status 400.
    return code.matches("InvalidInput.*|Validation.*")
        ? ErrorCode.INVALID_ARGUMENT
        : ErrorCode.STORE_UNAVAILABLE;
  }

  private static List<Column> convertColumns(
      List<software.amazon.awssdk.services.glue.model.Column> columns) {
    return columns.stream()
        .map(column -> new Column(column.name(), Strings.nullToEmpty(column.type())))
        .toList();
  }

  private static Storage convertStorage(@Nullable StorageDescriptor descriptor) {
    StorageDescriptor files =
        Objects.requireNonNullElse(descriptor, StorageDescriptor.builder().build());
    SerDeInfo serde = Objects.requireNonNullElse(files.serdeInfo(), SerDeInfo.builder().build());
    return new Storage(
        Strings.nullToEmpty(files.location()),
        Strings.nullToEmpty(files.inputFormat()),
        Strings.nullToEmpty(serde.serializationLibrary()),
        serde.parameters());
  }
}
