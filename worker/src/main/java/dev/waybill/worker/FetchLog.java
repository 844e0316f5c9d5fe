package dev.waybill.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.output.FetchListener;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.shuffle.page.ChunkRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Records each served chunk for fault tests, as one line of tab-separated fields: the time in epoch
 * milliseconds, the incarnation that wrote the data, the incarnation that the reader named, the
 * shuffle id, the digest of the output set, and the start and end of the requested partitions.
 *
 * <p>A line is written before the data is sent and is not buffered, so it survives a kill.
 */
public final class FetchLog implements FetchListener, AutoCloseable {
  private final OutputStream output;

  FetchLog(Path file) {
    try {
      output = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new WaybillException(
          ErrorCode.IO_ERROR, "Cannot open the fetch log %s: %s".formatted(file, e), e);
    }
  }

  @Override
  public synchronized void onChunkServed(
      UUID writerIncarnation, OutputSet outputs, ChunkRequest request) {
    String line =
        Stream.of(
                System.currentTimeMillis(),
                writerIncarnation,
                outputs.incarnation(),
                outputs.shuffleId(),
                outputs.digest(),
                request.range().start(),
                request.range().end())
            .map(String::valueOf)
            .collect(Collectors.joining("\t", "", "\n"));
    try {
      output.write(line.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
