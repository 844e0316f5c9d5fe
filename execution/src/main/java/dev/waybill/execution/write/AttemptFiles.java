package dev.waybill.execution.write;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.DelimitedFormat;
import dev.waybill.common.type.FileSchema;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.stage.TableOutput;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.storage.writer.DataFileWriter;
import dev.waybill.storage.writer.WrittenFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Names, commits and reports the files that one attempt writes for a table. */
final class AttemptFiles implements AutoCloseable {
  /** Making a file durable takes a round trip or an fsync, so a few overlap with further rows. */
  private static final int MAX_PENDING_COMMIT_COUNT = 4;

  private static final int MAX_DELETION_THREAD_COUNT = 16;

  private final TaskContext context;
  private final TableOutput output;
  private final @Nullable DelimitedFormat textFormat;
  private final Set<DataFileWriter> openFiles = new HashSet<>();
  private final Deque<CompletableFuture<?>> pendingCommits = new ArrayDeque<>();
  private int fileCount;
  private boolean isFinished = true;
  private long unreportedUpdateCount;
  private long unreportedDeletionCount;

  AttemptFiles(TableOutput output, TaskContext context) {
    this.context = context;
    textFormat = output.textFormat();
    this.output = output;
  }

  DataFileWriter createFile(FileSchema schema) {
    String name = getFileName(fileCount++);
    isFinished = false;
    var file =
        DataFileWriter.createFile(
            openDirectory(name), name, schema, textFormat, context.getFileTarget().rowGroupBytes());
    openFiles.add(file);
    return file;
  }

  /** Counts added rows that replace deleted ones, before the file with those rows is committed. */
  void addUpdatedRows(int rowCount) {
    unreportedUpdateCount += rowCount;
  }

  /** Counts deletions, including repeated ones of one row. */
  void addDeletedRows(int rowCount) {
    unreportedDeletionCount += rowCount;
  }

  /** Starts to commit {@code file}, and adds its {@code description} to the task's result. */
  void commitFile(DataFileWriter file, WrittenFile description) {
    awaitCommits(MAX_PENDING_COMMIT_COUNT - 1);
    openFiles.remove(file);
    ObjectWriter object = file.getObject();
    pendingCommits.add(
        BackgroundReads.startRead(() -> {
          try (object) {
            return object.commit();
          }
        }));
    context.writeResult(
        new Batch(
            1,
            Values.createVector(Type.VARBINARY, List.of(description.encodeFile())),
            Values.createVector(Type.BIGINT, List.of(unreportedUpdateCount)),
            Values.createVector(Type.BIGINT, List.of(unreportedDeletionCount))));
    unreportedDeletionCount = 0;
    unreportedUpdateCount = 0;
  }

  /** Waits until all files are durable. Closing then keeps them. */
  void finishFiles() {
    awaitCommits(0);
    isFinished = true;
  }

  /** Waits until at most {@code pendingCount} files are not yet durable. */
  private void awaitCommits(int pendingCount) {
    while (pendingCommits.size() > pendingCount) {
      BackgroundReads.awaitResult(pendingCommits.remove());
    }
  }

  @Override
  public void close() {
    openFiles.forEach(DataFileWriter::close);
    if (!isFinished) {
      CompletableFuture.allOf(pendingCommits.toArray(CompletableFuture<?>[]::new))
          .exceptionally(_ -> null)
          .join();
      deleteFiles();
    }
  }

  /** The next attempt needs the space. */
  private void deleteFiles() {
    try {
      var _ =
          BackgroundThreads.mapConcurrently(
              IntStream.range(0, fileCount).mapToObj(this::getFileName).toList(),
              MAX_DELETION_THREAD_COUNT,
              name -> {
                openDirectory(name).deleteObject(name);
                return name;
              });
    } catch (WaybillException _) {
      // The query's cleanup repeats the deletions.
    }
  }

  private ObjectStore openDirectory(String fileName) {
    return ObjectStores.open(
        ObjectStores.joinPath(
            output.isInResultDirectory() ? context.getFileTarget().resultDirectoryUri() : "",
            output.getDirectory(fileName)));
  }

  private String getFileName(int fileIndex) {
    return "%s.%05d%s"
        .formatted(
            context.getFileTarget().attemptName(), fileIndex, DataFileWriter.getSuffix(textFormat));
  }
}
