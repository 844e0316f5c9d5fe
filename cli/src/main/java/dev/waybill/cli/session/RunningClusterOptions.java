package dev.waybill.cli.session;

import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a running cluster. */
public final class RunningClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "DIRECTORY",
      description = "Uses the cluster that 'cluster start' created there")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--coordinator",
      split = ",",
      paramLabel = "URL",
      description = "Uses the cluster with these coordinators")
  List<URI> coordinatorUrls = new ArrayList<>();

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      defaultValue = "${env:WAYBILL_SECRET_FILE}",
      description = "Client secret for --coordinator (default: $WAYBILL_SECRET_FILE)")
  @Nullable Path secretFile;

  @Option(
      names = "--tls-trust",
      paramLabel = "FILE",
      description = "PEM certificates to trust instead of the system's")
  @Nullable Path trustFile;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      converter = Converters.TimeSpan.class,
      description = "How long to wait for a new leader (default: 2m)")
  Duration retryTimeout = Duration.ofMinutes(2);

  public WaybillClient createClient() {
    if (countTargets() != 1) {
      throw new UsageException("Specify exactly one of --cluster and --coordinator");
    }
    if (clusterDirectory != null) {
      return LocalCluster.open(clusterDirectory).createClient(retryTimeout);
    }
    for (URI url : coordinatorUrls) {
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
        throw new UsageException(
            "--coordinator expects URLs such as https://HOST:8470, but found '%s'".formatted(url));
      }
    }
    if (secretFile == null) {
      throw new UsageException(
          "--coordinator requires the client secret: pass --secret-file or set WAYBILL_SECRET_FILE");
    }
    return new WaybillClient(
        new LeaderConnection(
            coordinatorUrls, LocalFiles.readSecret(secretFile), trustFile, retryTimeout));
  }

  int countTargets() {
    return (clusterDirectory == null ? 0 : 1) + (coordinatorUrls.isEmpty() ? 0 : 1);
  }
}
