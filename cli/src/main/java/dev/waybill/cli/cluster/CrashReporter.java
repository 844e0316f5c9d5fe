package dev.waybill.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The program that a server's JVM runs before it ends for memory or a fatal error. Its report in
 * the store lets the leader tell a crash that a statement may have caused from an external kill.
 */
public final class CrashReporter {
  private static final int TIMEOUT_SECONDS = 15;

  private CrashReporter() {}

  /** Takes the report id and the store's URI in Base64. The variable CLASSPATH must be set. */
  public static void main(String[] arguments) {
    ObjectStore store =
        ObjectStores.open(new String(Base64.getUrlDecoder().decode(arguments[1]), UTF_8));
    // The server ends only after this process, so an unavailable store must not delay it for long.
    CompletableFuture.runAsync(
            () -> {
              if (store.findObject(StoreKeys.CLUSTER_ID).isPresent()) {
                store.putObject(StoreKeys.getCrashReportKey(arguments[0]), new byte[0]);
              }
            })
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Returns {@code jvmOptions} with those that make a coordinator report its crash. */
  public static List<String> addCoordinatorOptions(List<String> jvmOptions, String storeUri) {
    String command = formatCommand(StoreKeys.COORDINATOR_CRASH_REPORT_ID, storeUri);
    return Stream.concat(
            Stream.of("-XX:OnError=" + command, "-XX:OnOutOfMemoryError=" + command),
            jvmOptions.stream())
        .toList();
  }

  /** Like {@link #addCoordinatorOptions}. A worker survives an exhausted heap. */
  public static List<String> addWorkerOptions(List<String> jvmOptions, String storeUri) {
    String reportId = UUID.randomUUID().toString();
    return Stream.concat(
            Stream.of(
                "-XX:OnError=" + formatCommand(reportId, storeUri),
                "-D" + StoreKeys.CRASH_REPORT_ID_PROPERTY + "=" + reportId),
            jvmOptions.stream())
        .toList();
  }

  /** The URI is encoded because both the JVM and the shell interpret characters of the command. */
  private static String formatCommand(String reportId, String storeUri) {
    return "'%s' -Xmx64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData %s %s %s"
        .formatted(
            JvmOptions.getJavaExecutable().replace("'", "'\\''"),
            CrashReporter.class.getName(),
            reportId,
            Base64.getUrlEncoder().encodeToString(storeUri.getBytes(UTF_8)));
  }
}
