package dev.waybill.cli.process;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.OutputLockEpoch;
import dev.waybill.cli.support.UsageException;
import dev.waybill.protocol.transport.TransportSecurity;
import dev.waybill.server.TlsFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that coordinators and workers have in common. */
final class ServerOptions {
  private static final Duration OUTPUT_LOCK_POLL_INTERVAL = Duration.ofSeconds(2);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      parameterConsumer = ConfigFileExpander.class,
      description = "Properties file whose keys are these options without the leading dashes")
  @Nullable Path configFile;

  @Option(
      names = "--store",
      required = true,
      paramLabel = "URI",
      converter = Converters.Location.class,
      description = "Shared directory or s3:// URI for the log and results")
  String storeUri = "";

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Address to listen on (default: ${DEFAULT-VALUE})")
  String bindHost = "127.0.0.1";

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description =
          "Name under which others reach this process (default: the bind address, or the host name)")
  @Nullable String advertisedHost;

  @Option(
      names = "--worker-secret-file",
      required = true,
      paramLabel = "FILE",
      description = "Secret shared by coordinators and workers")
  Path workerSecretFile = Path.of("");

  @Option(names = "--tls-certificate", paramLabel = "FILE", description = "PEM certificate chain")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "PEM private key in PKCS#8 format")
  @Nullable Path privateKeyFile;

  @Option(names = "--no-tls", description = "Allows a non-loopback address without TLS")
  boolean allowsPlaintext;

  @Option(names = "--temporary-cluster", hidden = true)
  @Nullable Path temporaryClusterDirectory;

  @Option(names = "--print-jvm-options", hidden = true)
  boolean printsJvmOptions;

  @Nullable TlsFiles getTlsFiles() throws UnknownHostException {
    if (certificateFile != null && privateKeyFile != null && !allowsPlaintext) {
      return new TlsFiles(certificateFile, privateKeyFile);
    }
    if (certificateFile != null || privateKeyFile != null) {
      throw new UsageException(
          "--tls-certificate and --tls-key require each other, and exclude --no-tls");
    }
    if (!allowsPlaintext && !InetAddress.getByName(bindHost).isLoopbackAddress()) {
      throw new UsageException(
          "Listening on %s requires --tls-certificate and --tls-key, or --no-tls on a trusted network"
              .formatted(bindHost));
    }
    return null;
  }

  TransportSecurity createSecurity() throws UnknownHostException {
    TlsFiles tls = getTlsFiles();
    String secret = LocalFiles.readSecret(workerSecretFile);
    return tls == null
        ? TransportSecurity.createPlaintext(secret)
        : TransportSecurity.createTls(secret, tls.certificateFile(), tls.privateKeyFile());
  }

  String getAdvertisedHost() throws UnknownHostException {
    if (advertisedHost != null) {
      return advertisedHost;
    }
    return InetAddress.getByName(bindHost).isAnyLocalAddress()
        ? InetAddress.getLocalHost().getHostName()
        : bindHost;
  }

  /** Runs {@code close}, but waits only briefly for it, because the exit ends every thread. */
  static void closeBeforeExit(Runnable close) {
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("shutdown").daemon().start(close), Duration.ofSeconds(10));
  }

  /**
   * In a temporary cluster, ends this process and deletes the cluster's files when the client ends.
   * The process also ends when another client takes over the output directory.
   */
  void watchClientProcess() {
    Path directory = temporaryClusterDirectory;
    if (directory != null) {
      Thread.ofPlatform().name("client-watcher").daemon().start(() -> exitAtEndOfInput(directory));
      OutputLockEpoch.readFrom(directory)
          .ifPresent(lock ->
              Thread.ofPlatform()
                  .name("output-lock-watcher")
                  .daemon()
                  .start(() -> exitWhenSuperseded(lock)));
    }
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private static void exitWhenSuperseded(OutputLockEpoch lock) {
    do {
      LockSupport.parkNanos(OUTPUT_LOCK_POLL_INTERVAL.toNanos());
    } while (!lock.isSuperseded());
    System.err.println("Another run has taken over the lock of " + lock.outputUri());
    System.exit(1);
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private static void exitAtEndOfInput(Path directory) {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
      // The rename selects one process to delete the files, and detaches them from running tasks.
      Path deletedDirectory = directory.resolveSibling(directory.getFileName() + ".deleted");
      if (directory.toFile().renameTo(deletedDirectory.toFile())) {
        LocalFiles.deleteRecursively(deletedDirectory);
        // A write to the store may have created the directory again.
        LocalFiles.deleteRecursively(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      System.exit(0);
    }
  }
}
