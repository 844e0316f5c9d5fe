package dev.waybill.storage.store;

import com.google.common.base.Suppliers;
import dev.waybill.common.setting.SettingParsers;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** The process's S3 client, which the standard AWS variables, properties and files configure. */
final class S3Clients {
  static final String ATTEMPT_TIMEOUT_PROPERTY = "waybill.s3.attemptTimeout";

  static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
  static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONNECTION_COUNT = 448;
  private static final int MAX_BULK_CONNECTION_COUNT = 256;
  static final int MAX_ATTEMPT_COUNT = 4;
  private static final Map<Optional<String>, Clients> CLIENTS_BY_ENDPOINT =
      new ConcurrentHashMap<>();

  private record Clients(
      S3Client client,
      PresignedReads presignedReads,
      Supplier<PresignedWrites> presignedWrites,
      Semaphore bulkConnections,
      Map<String, S3Requests> requestsByBucket) {}

  private S3Clients() {}

  static S3Client getClient() {
    return getClients().client();
  }

  static PresignedReads getPresignedReads() {
    return getClients().presignedReads();
  }

  static PresignedWrites getPresignedWrites() {
    return getClients().presignedWrites().get();
  }

  static S3Requests getRequests(String bucket) {
    Clients clients = getClients();
    return clients
        .requestsByBucket()
        .computeIfAbsent(bucket, _ -> new S3Requests(clients.bulkConnections()));
  }

  static Optional<String> findEndpoint() {
    return findSetting("aws.endpointUrlS3", "AWS_ENDPOINT_URL_S3")
        .or(() -> findSetting("aws.endpointUrl", "AWS_ENDPOINT_URL"));
  }

  private static Clients getClients() {
    return CLIENTS_BY_ENDPOINT.computeIfAbsent(findEndpoint(), S3Clients::createClients);
  }

  private static Clients createClients(Optional<String> endpoint) {
    Region region = resolveRegion(endpoint);
    var credentials = DefaultCredentialsProvider.builder().build();
    SdkHttpClient httpClient =
        Apache5HttpClient.builder()
            .connectionTimeout(CONNECTION_TIMEOUT)
            .socketTimeout(SOCKET_TIMEOUT)
            .maxConnections(MAX_CONNECTION_COUNT)
            .build();
    Function<Region, S3Presigner> presignerFactory =
        bucketRegion ->
            S3Presigner.builder()
                .region(bucketRegion)
                .credentialsProvider(credentials)
                .endpointOverride(endpoint.map(URI::create).orElse(null))
                .serviceConfiguration(
                    S3Configuration.builder().pathStyleAccessEnabled(endpoint.isPresent()).build())
                .build();
    S3ClientBuilder builder =
        S3Client.builder()
            .region(region)
            .crossRegionAccessEnabled(true)
            .credentialsProvider(credentials)
            .httpClient(httpClient)
            .overrideConfiguration(configuration ->
                configuration
                    .addExecutionInterceptor(new S3ListingParser())
                    .apiCallAttemptTimeout(getAttemptTimeout())
                    .retryStrategy(strategy -> strategy.maxAttempts(MAX_ATTEMPT_COUNT)));
    if (endpoint.isPresent()) {
      // Other servers often lack bucket host names, regions and the newer checksum headers.
      builder
          .endpointOverride(URI.create(endpoint.get()))
          .forcePathStyle(true)
          .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
          .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    }
    var reads = new PresignedReads(httpClient, region, presignerFactory, getAttemptTimeout());
    return new Clients(
        builder.build(),
        reads,
        Suppliers.memoize(() -> new PresignedWrites(reads::getPresigner, getAttemptTimeout())),
        new Semaphore(MAX_BULK_CONNECTION_COUNT, /* fair= */ true),
        new ConcurrentHashMap<>());
  }

  /** Returns the time after which a request is repeated, even if bytes still arrive. */
  private static Duration getAttemptTimeout() {
    return SettingParsers.parseDuration(
        findSetting(ATTEMPT_TIMEOUT_PROPERTY, "WAYBILL_S3_ATTEMPT_TIMEOUT").orElse("60s"));
  }

  /** Returns the region of the first request for a bucket. S3 redirects it if that is wrong. */
  private static Region resolveRegion(Optional<String> endpoint) {
    try {
      return endpoint.isPresent()
          ? findSetting("aws.region", "AWS_REGION").map(Region::of).orElse(Region.US_EAST_1)
          : new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException _) {
      return Region.US_EAST_1;
    }
  }

  private static Optional<String> findSetting(String property, String variable) {
    return Optional.ofNullable(System.getProperty(property, System.getenv(variable)))
        .filter(value -> !value.isBlank());
  }
}
