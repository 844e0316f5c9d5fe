package dev.waybill.benchmark.s3;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/benchmark s3-model}. */
@Command(
    name = "s3-model",
    description =
        "Runs one host of the S3 model until it is killed. It checks no signatures, so use it only on a trusted network.")
public final class S3ModelCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ROOT", description = "Has a directory per bucket")
  private Path root = Path.of("");

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "HOST")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--host-index", description = "The index of this host among them")
  private int hostIndex;

  @Option(names = "--port", required = true)
  private int port;

  @Option(names = "--lake-copies")
  private int lakeCopyCount = 1;

  @Option(names = "--prefix-rate", description = "Requests per second and prefix")
  private double prefixRate = Double.POSITIVE_INFINITY;

  /** Loads less than {@code bin/benchmark}, on a host whose memory the workers need. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new S3ModelCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<InetSocketAddress> addresses =
        hosts.stream().map(host -> new InetSocketAddress(host, port)).toList();
    try (var model =
        new S3Model(Files.createDirectories(root), addresses, hostIndex, lakeCopyCount)) {
      model.limitPrefixRate(prefixRate);
      Thread.currentThread().join();
    }
    return 0;
  }
}
