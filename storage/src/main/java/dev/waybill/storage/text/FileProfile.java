package dev.waybill.storage.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * The result of reading all records of a file. Threads share it, so {@code rows} must not be
 * modified.
 */
record FileProfile(FileLayout layout, ColumnProfile rows) {
  private static final long MIN_BLOCK_BYTES = 4 << 20;
  private static final int MAX_BLOCK_COUNT = 1024;

  /**
   * Reads the blocks of {@code file} concurrently, and again those whose assumed start was wrong.
   */
  static FileProfile profileFile(
      TextFile file,
      TextSyntax syntax,
      int threadCount,
      Function<BlockRequest, BlockRequest.Result> executor) {
    return profileFile(file, syntax, threadCount, executor, /* computesSums= */ false);
  }

  private static FileProfile profileFile(
      TextFile file,
      TextSyntax syntax,
      int threadCount,
      Function<BlockRequest, BlockRequest.Result> executor,
      boolean computesSums) {
    long blockBytes = Math.max(MIN_BLOCK_BYTES, Math.ceilDiv(file.size(), MAX_BLOCK_COUNT));
    long contentEnd = Math.min(file.size(), syntax.getContentEnd());
    List<BlockRequest> requests =
        file.isIndivisible()
            ? List.of(
                new BlockRequest(
                    file, syntax, syntax.markLength(), Long.MAX_VALUE, true, computesSums))
            : LongStream.iterate(0, start -> start < contentEnd, start -> start + blockBytes)
                .mapToObj(start ->
                    new BlockRequest(
                        file,
                        syntax,
                        Math.max(start, syntax.markLength()),
                        Math.min(start + blockBytes, contentEnd),
                        start == 0,
                        computesSums))
                .toList();

    var rows = new ColumnProfile();
    syntax.columnNames().stream().filter(name -> !name.isEmpty()).forEach(rows::getChild);
    List<Long> offsets = new ArrayList<>(List.of((long) syntax.markLength()));
    List<Long> rowIndexes = new ArrayList<>(List.of(0L));
    var lineCount = new AtomicLong(syntax.getOptions().getCount(TextOptions.SKIP_ROWS));
    var totalLineNumber = new AtomicLong();
    var footerRowCount = new AtomicLong();
    var mayEndWithName = new AtomicBoolean();
    var sums = new ColumnSums(syntax.columnNames().size());
    // An iterator would retain the results of all concurrent requests until the last has ended.
    requests.stream()
        .gather(
            Gatherers.mapConcurrent(
                threadCount, request -> Map.entry(request.endOffset(), executor.apply(request))))
        .forEachOrdered(result -> {
          long endOffset = result.getKey();
          BlockRequest.Result block = result.getValue();
          if (offsets.getLast() >= endOffset) {
            return;
          } else if (block.startOffset() != offsets.getLast()) {
            block =
                executor.apply(
                    new BlockRequest(
                        file, syntax, offsets.getLast(), endOffset, true, computesSums));
          }
          if (block.error() != null) {
            throw new RecordException(block.lineCount(), block.error())
                .addFileContext(file.uri(), lineCount.get());
          }
          if (block.rowCount() > block.footerRowCount()) {
            footerRowCount.set(0);
            TotalLabel label = block.totalLabel();
            totalLineNumber.set(label == null ? 0 : lineCount.get() + label.lineNumber());
            mayEndWithName.set(label != null && label.mayBeName());
            Optional.ofNullable(block.sums()).ifPresent(sums::addSums);
          }
          footerRowCount.addAndGet(block.footerRowCount());
          rows.addProfile(block.rows(), file.uri(), lineCount.getAndAdd(block.lineCount()));
          rows.limitNestedNodes();
          offsets.add(block.endOffset());
          rowIndexes.add(rowIndexes.getLast() + block.rowCount());
        });
    boolean hasFooter = footerRowCount.get() > 0;
    boolean hasLabel =
        totalLineNumber.get() > 0 && footerRowCount.get() <= BlockRequest.MAX_FOOTER_ROW_COUNT;
    boolean requiresSums = hasLabel && (mayEndWithName.get() || hasFooter);
    if (requiresSums && !computesSums) {
      return profileFile(file, syntax, threadCount, executor, /* computesSums= */ true);
    }
    if (requiresSums ? sums.mayEndWithTotal(hasFooter ? 0 : rowIndexes.getLast() - 1) : hasLabel) {
      throw new RecordException(
              totalLineNumber.get(),
              (hasFooter ? "this line" : "the last line")
                  + " may be a total of the other rows; remove it, or quote its first value if it is a row, or use read_csv with footer_rows")
          .addFileContext(file.uri(), 0);
    }
    return new FileProfile(new FileLayout(syntax, offsets, rowIndexes, 0), rows);
  }
}
