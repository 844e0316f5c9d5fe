package dev.waybill.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.session.StatementOptions;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.Terminals;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.sql.frontend.SessionStatements;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.sql.frontend.parser.Variables;
import dev.waybill.storage.scan.ParquetFiles;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs statements one at a time and prints their results to standard output. */
final class StatementRunner {
  private static final int OUTPUT_BUFFER_BYTES = 1 << 16;

  private final WaybillClient client;
  private final StatementOptions options;
  private final Variables variables;
  private final PrintStream output =
      new PrintStream(
          new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), OUTPUT_BUFFER_BYTES),
          false,
          UTF_8);
  private OutputFormat format;
  private volatile @Nullable QueryId runningQueryId;
  private volatile boolean isCanceled;

  StatementRunner(WaybillClient client, StatementOptions options, OutputFormat format) {
    this.client = client;
    this.options = options;
    variables = options.createVariables();
    this.format = format;
  }

  boolean isTerminated(String text) {
    return SqlFrontend.isTerminated(text, options.getDialect());
  }

  void setFormat(OutputFormat format) {
    this.format = format;
  }

  /** Runs the statements of {@code script}, and throws the error of the first one that fails. */
  void runScript(String script) {
    isCanceled = false;
    String text = script;
    List<String> statements = SqlFrontend.splitStatements(text, options.getDialect());
    boolean isSingleStatement = statements.size() == 1;
    int index = 0;
    for (int number = 1; index < statements.size(); number++) {
      DialectOptions dialect = options.getDialect();
      try {
        runStatement(statements.get(index++));
      } catch (WaybillException e) {
        // Positions in a message are relative to the statement.
        String location = isSingleStatement ? "" : " in statement " + number;
        throw new WaybillException(
            e.getCode(), e.getCode() + location + ": " + e.getMessage(), e.getCause());
      }
      if (options.getDialect().language() != dialect.language()) {
        // The dialects end a string at different quotes.
        text = removeLeadingStatements(text, statements.subList(0, index), dialect);
        statements = SqlFrontend.splitStatements(text, options.getDialect());
        index = 0;
      }
    }
  }

  /** The last of {@code statements} may also occur earlier in {@code text}, as in a comment. */
  private static String removeLeadingStatements(
      String text, List<String> statements, DialectOptions dialect) {
    return Pattern.compile(statements.getLast(), Pattern.LITERAL)
        .matcher(text)
        .results()
        .filter(match ->
            SqlFrontend.splitStatements(text.substring(0, match.end()), dialect).equals(statements))
        .map(match -> text.substring(match.end()))
        .findFirst()
        .orElseThrow();
  }

  /** Cancels the running query, or stops printing its result. Any thread may call this. */
  void cancelStatement() {
    isCanceled = true;
    Optional.ofNullable(runningQueryId).ifPresent(client::cancelQuery);
  }

  private void runStatement(String text) {
    String sql = variables.substituteValues(text);
    SessionStatements.parseSettings(sql, options.getDialect(), variables)
        .ifPresentOrElse(settings -> settings.forEach(options::setSetting), () -> runQuery(sql));
  }

  private void runQuery(String sql) {
    QueryInfo query;
    try {
      query =
          client.runQuery(
              options.createRequest("sql", sql),
              observed -> {
                runningQueryId = observed.queryId();
                if (isCanceled) {
                  // The cancellation preceded the response that names the query.
                  cancelStatement();
                }
              });
    } finally {
      runningQueryId = null;
    }
    QueryError error = query.error();
    if (error != null) {
      throw new WaybillException(error.code(), error.message());
    }
    QueryResult result = Objects.requireNonNull(query.result());
    if (result.createdTable() != null) {
      System.err.printf(
          "Created table %s with %d rows%n",
          Terminals.escapeControlCharacters(result.createdTable()), result.getStatementRowCount());
    } else {
      printResult(query);
    }
  }

  private void printResult(QueryInfo query) {
    ResultPrinter printer = format.createPrinter(query.requireResult().fields(), output);
    Path directory = LocalFiles.createTemporaryDirectory();
    try {
      Path file = directory.resolve("result.parquet");
      // A signal ends the process without running the finally block.
      directory.toFile().deleteOnExit();
      file.toFile().deleteOnExit();
      client.printResultFiles(
          query,
          file,
          _ ->
              ParquetFiles.readBatches(
                  List.of(file.toString()),
                  batch -> {
                    printer.printBatch(batch);
                    checkOutput();
                  }));
      printer.finishResult();
      checkOutput();
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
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
