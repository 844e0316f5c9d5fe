package dev.waybill.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.session.StatementOptions;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.Terminals;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.function.cast.ValueFormatter;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.storage.scan.ParquetFiles;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs statements one at a time and prints their results to standard output. */
final class StatementRunner {
  private static final Pattern SET_STATEMENT =
      Pattern.compile("(?is)\\s*SET\\s+([\\w.]+)\\s*(?:=|\\sTO\\s)\\s*'?(.*?)'?\\s*;?\\s*");
  private static final int OUTPUT_BUFFER_CHARACTERS = 1 << 16;

  private final WaybillClient client;
  private final StatementOptions options;
  private final PrintWriter output =
      new PrintWriter(
          new BufferedWriter(
              new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8),
              OUTPUT_BUFFER_CHARACTERS));
  private OutputFormat format;
  private volatile @Nullable String runningQueryId;
  private volatile boolean isCanceled;

  StatementRunner(WaybillClient client, StatementOptions options, OutputFormat format) {
    this.client = client;
    this.options = options;
    this.format = format;
  }

  void setFormat(OutputFormat format) {
    this.format = format;
  }

  /** Runs the statements of {@code script}, and throws the error of the first one that fails. */
  void runScript(String script) {
    isCanceled = false;
    for (String sql : SqlFrontend.splitStatements(script)) {
      Matcher assignment = SET_STATEMENT.matcher(sql);
      if (assignment.matches()) {
        options.setSetting(assignment.group(1).toLowerCase(Locale.ROOT), assignment.group(2));
      } else {
        runStatement(sql);
      }
    }
  }

  /** Cancels the running query, or stops printing its result. Any thread may call this. */
  void cancelStatement() {
    isCanceled = true;
    Optional.ofNullable(runningQueryId).ifPresent(client::cancelQuery);
  }

  private void runStatement(String sql) {
    QueryInfo query;
    try {
      query =
          client.runQuery(
              options.createRequest("sql", sql, ""),
              observed -> runningQueryId = observed.queryId());
    } finally {
      runningQueryId = null;
    }
    QueryError error = query.error();
    if (error != null) {
      throw new WaybillException(error.code(), error.code() + ": " + error.message());
    }
    QueryResult result = Objects.requireNonNull(query.result());
    if (result.createdTable() != null) {
      System.err.printf(
          "Created table %s with %d rows%n",
          Terminals.escapeControlCharacters(result.createdTable()), result.rowCount());
    } else {
      printResult(query.queryId(), result);
    }
  }

  private void printResult(String queryId, QueryResult result) {
    RowPrinter printer = format.createPrinter(result.fields(), output);
    Path directory = LocalFiles.createTemporaryDirectory();
    try {
      Path file = directory.resolve("result.parquet");
      for (int fileIndex = 0; fileIndex < result.files().size(); fileIndex++) {
        client.downloadResultFile(queryId, fileIndex, file);
        ParquetFiles.readBatches(
            List.of(file.toString()), batch -> printBatch(result.fields(), batch, printer));
      }
      printer.finishResult();
      checkOutput();
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }

  private void printBatch(List<Field> fields, Batch batch, RowPrinter printer) {
    @Nullable String[] values = new String[fields.size()];
    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
      for (int columnIndex = 0; columnIndex < values.length; columnIndex++) {
        Vector column = batch.getColumn(columnIndex);
        values[columnIndex] =
            column.isNull(rowIndex)
                ? null
                : ValueFormatter.formatValue(fields.get(columnIndex).type(), column, rowIndex);
      }
      printer.printRow(values);
    }
    checkOutput();
  }

  /** Flushes the output, and stops if nobody is going to read more of it. */
  private void checkOutput() {
    if (output.checkError()) {
      throw new WaybillException(ErrorCode.IO_ERROR, "Cannot write to standard output");
    }
    if (isCanceled) {
      throw new WaybillException(ErrorCode.CANCELED, "Canceled");
    }
  }
}
