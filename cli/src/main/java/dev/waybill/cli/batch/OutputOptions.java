package dev.waybill.cli.batch;

import dev.waybill.cli.support.Converters;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the outputs of a run. */
final class OutputOptions {
  @Option(
      names = "--output",
      paramLabel = "OUTPUT",
      converter = Converters.Location.class,
      description = "Directory or s3:// URI for the results")
  @Nullable String outputUri;

  @Option(
      names = "--split-results",
      paramLabel = "SIZE",
      converter = Converters.ByteSize.class,
      description = "Saves each result larger than SIZE as a directory of Parquet files")
  long maxFileBytes = Long.MAX_VALUE;

  @Option(names = "--report", paramLabel = "FILE", description = "Writes a JSON report")
  @Nullable Path reportFile;
}
