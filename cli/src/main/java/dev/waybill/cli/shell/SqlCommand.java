package dev.waybill.cli.shell;

import dev.waybill.cli.session.ClusterSession;
import dev.waybill.cli.session.ConnectionOptions;
import dev.waybill.cli.session.StatementOptions;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.Terminals;
import dev.waybill.cli.support.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code waybill sql}. */
@Command(
    name = "sql",
    description = "Runs statements from -c, -f or standard input, or starts an interactive shell.")
public final class SqlCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connectionOptions = new ConnectionOptions();
  @Mixin StatementOptions statementOptions = new StatementOptions(connectionOptions);

  @Option(
      names = {"-c", "--command"},
      paramLabel = "SQL",
      description = "Statements to run")
  @Nullable String command;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "File of statements to run")
  @Nullable Path scriptFile;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "table (default), csv, spreadsheet or json")
  OutputFormat format = OutputFormat.TABLE;

  @Override
  public Integer call() throws IOException {
    statementOptions.validateSettings();
    String script = readScript();
    try (ClusterSession session = connectionOptions.openSession()) {
      var runner = new StatementRunner(session.client(), statementOptions, format);
      Runtime.getRuntime().addShutdownHook(new Thread(runner::cancelStatement));
      if (script == null) {
        new InteractiveShell(runner, new NameCompletions(session.client(), statementOptions))
            .runShell();
      } else {
        runner.runScript(script);
      }
    }
    return 0;
  }

  private @Nullable String readScript() {
    if (command != null && scriptFile != null) {
      throw new UsageException("Specify only one of -c and -f");
    }
    if (scriptFile != null) {
      return LocalFiles.readText(scriptFile);
    }
    return command != null || Terminals.isInteractive() ? command : LocalFiles.readStandardInput();
  }
}
