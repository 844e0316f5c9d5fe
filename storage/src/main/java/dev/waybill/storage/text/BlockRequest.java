package dev.waybill.storage.text;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Profiles the records of a file that start in {@code [startOffset, endOffset)}, normally on a
 * worker.
 *
 * @param isRecordStart false if the start of the first record is unknown. It is then assumed to
 *     follow the first line break, which is wrong inside quotes, so the caller must verify it
 * @param computesSums whether the result has {@code sums}
 */
record BlockRequest(
    TextFile file,
    TextSyntax syntax,
    long startOffset,
    long endOffset,
    boolean isRecordStart,
    boolean computesSums) {
  static final int MAX_FOOTER_ROW_COUNT = 10;

  /**
   * The records in {@code [startOffset, endOffset)}.
   *
   * @param totalLabel the label of the last record before the footer, if it has one
   * @param footerRowCount the number of last records that may be the footer of a total in this
   *     block or an earlier one
   * @param error if not null, why the record on line {@code lineCount} of the block is malformed
   */
  record Result(
      long startOffset,
      long endOffset,
      long rowCount,
      long lineCount,
      @Nullable TotalLabel totalLabel,
      int footerRowCount,
      @Nullable ColumnSums sums,
      ColumnProfile rows,
      @Nullable String error) {}

  Result profileBlock() {
    var rows = new ColumnProfile();
    long offset = isRecordStart ? startOffset : startOffset - 1;
    try (InputStream input =
        ByteStreams.limit(file.openRange(offset, file.size()), syntax.getContentEnd() - offset)) {
      for (int next = 0;
          !isRecordStart && next != '\n' && next >= 0 && offset < endOffset;
          offset++) {
        next = input.read();
      }
      var records = new RecordStream(input, endOffset - offset, syntax);
      RecordReader reader = syntax.openReader(records, offset == syntax.markLength());
      long rowCount = 0;
      int footerRowCount = 0;
      TotalLabel totalLabel = null;
      ColumnSums sums = computesSums ? new ColumnSums(syntax.columnNames().size()) : null;
      while (reader.profileRecord(rows)) {
        boolean mayFollowTotal = totalLabel != null || rowCount == footerRowCount;
        rowCount++;
        if (mayFollowTotal && footerRowCount < MAX_FOOTER_ROW_COUNT && reader.mayBeFooter()) {
          footerRowCount++;
          continue;
        }
        footerRowCount = 0;
        totalLabel = reader.getTotalLabel();
        if (sums != null) {
          reader.addRecordTo(sums);
        }
      }
      return new Result(
          offset,
          offset + records.getByteCount(),
          rowCount,
          records.getLineCount(),
          totalLabel,
          footerRowCount,
          sums,
          rows,
          null);
    } catch (RecordException e) {
      return new Result(offset, offset, 0, e.getLineNumber(), null, 0, null, rows, e.getReason());
    } catch (IOException e) {
      throw file.translateFailure(e);
    } catch (UncheckedIOException e) {
      throw file.translateFailure(Objects.requireNonNull(e.getCause()));
    }
  }
}
