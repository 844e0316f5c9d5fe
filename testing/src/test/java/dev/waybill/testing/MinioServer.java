package dev.waybill.testing;

import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;

/**
 * A real MinIO process on loopback with one empty bucket. While it runs, system properties direct
 * this JVM's S3 stores to it; {@link #getEnvironment} does the same for a child process.
 */
public final class MinioServer implements AutoCloseable {
  private static final String BUCKET = "waybill";
  private static final String ACCESS_KEY = "waybill-test";
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  private final String secretKey = UUID.randomUUID().toString();
  private final String address = "127.0.0.1:" + TestPorts.allocatePort();
  private final Process process;

  private MinioServer(Path executable, Path directory) throws IOException {
    Path dataDirectory = Files.createDirectories(directory.resolve("data"));
    var builder =
        new ProcessBuilder(
            executable.toString(), "server", "--address", address, dataDirectory.toString());
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                secretKey,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile())
            .start();
  }

  /** Starts a server in {@code directory}. Without MinIO the test is skipped, or fails in CI. */
  public static MinioServer start(Path directory) throws IOException, InterruptedException {
    var server = new MinioServer(TestTools.requireProgram("minio"), directory);
    try {
      server.createBucket();
    } catch (RuntimeException | InterruptedException e) {
      server.close();
      throw e;
    }
    // The properties outlive the server, so that a late request cannot go to another endpoint.
    System.setProperty("aws.endpointUrlS3", server.getEndpoint());
    System.setProperty("aws.region", Region.US_EAST_1.id());
    System.setProperty("aws.accessKeyId", ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", server.secretKey);
    System.setProperty("aws.disableEc2Metadata", "true");
    return server;
  }

  /** Returns the {@code s3://} URI of {@code prefix} in the bucket. */
  public String getUri(String prefix) {
    return "s3://" + BUCKET + "/" + prefix;
  }

  public Map<String, String> getEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL_S3",
        getEndpoint(),
        "AWS_REGION",
        Region.US_EAST_1.id(),
        "AWS_ACCESS_KEY_ID",
        ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY",
        secretKey,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  public String getEndpoint() {
    return "http://" + address;
  }

  /** Copies the files below {@code directory} to {@code prefix} and returns its URI. */
  public String uploadDirectory(Path directory, String prefix) throws IOException {
    ObjectStore target = ObjectStores.open(getUri(prefix));
    for (ObjectInfo object : ObjectStores.open(directory.toString()).listObjects("")) {
      try (ObjectWriter writer = target.createObject(object.key())) {
        Files.copy(directory.resolve(object.key()), writer);
        writer.commit();
      }
    }
    return target.getUri();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** Returns a client that the caller closes. */
  public S3Client createClient() {
    return S3Client.builder()
        .endpointOverride(URI.create(getEndpoint()))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secretKey)))
        .build();
  }

  private void createBucket() throws InterruptedException {
    long startNanos = System.nanoTime();
    try (S3Client client = createClient()) {
      while (true) {
        try {
          client.createBucket(request -> request.bucket(BUCKET));
          return;
        } catch (BucketAlreadyOwnedByYouException _) {
          return;
        } catch (SdkException e) {
          if (!process.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
            throw new IllegalStateException("MinIO did not start at " + address, e);
          }
          Thread.sleep(100);
        }
      }
    }
  }
}
