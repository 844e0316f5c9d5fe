package dev.waybill.cli.batch;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.session.ClusterSession;
import dev.waybill.cli.session.ConnectionOptions;
import dev.waybill.cli.session.StatementOptions;
import dev.waybill.cli.support.Terminals;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryError;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code waybill check}. */
@Command(
    name = "check",
    description = "Plans every query without running it, and lists all errors.")
public final class CheckCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connectionOptions = new ConnectionOptions();
  @Mixin StatementOptions statementOptions = new StatementOptions();

  @Parameters(arity = "1..*", paramLabel = "SQL_FILE_OR_DIRECTORY")
  List<Path> sqlPaths = new ArrayList<>();

  @Override
  public Integer call() {
    List<SqlFile> files = new StatementGraph(SqlFile.loadFiles(sqlPaths)).getOrderedFiles();
    statementOptions.validateSettings();
    int validCount = 0;
    try (ClusterSession session = connectionOptions.openPlanningSession()) {
      List<String> definitions = new ArrayList<>();
      for (SqlFile file : files) {
        QueryError error =
            file.error() != null ? file.error() : checkFile(session.client(), file, definitions);
        if (error == null) {
          validCount++;
        } else {
          System.out.println(
              Terminals.escapeControlCharacters(
                  "%s: %s: %s".formatted(file.path(), error.code(), error.message())));
        }
        if (file.isDefinition()) {
          definitions.add(file.sql());
        }
      }
    }
    System.out.printf("%d of %d queries are valid%n", validCount, files.size());
    return validCount == files.size() ? 0 : 1;
  }

  private @Nullable QueryError checkFile(
      WaybillClient client, SqlFile file, List<String> definitions) {
    try {
      client.checkQuery(statementOptions.createRequest(file.name(), file.sql(), ""), definitions);
      return null;
    } catch (WaybillException e) {
      if (e.getCode() == ErrorCode.COORDINATOR_UNAVAILABLE
          || e.getCode() == ErrorCode.UNAUTHENTICATED) {
        throw e;
      }
      return new QueryError(e.getCode(), e.getMessage());
    }
  }
}
