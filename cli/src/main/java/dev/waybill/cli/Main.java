package dev.waybill.cli;

import dev.waybill.cli.access.AuditCommand;
import dev.waybill.cli.access.PoolsCommand;
import dev.waybill.cli.access.UsersCommand;
import dev.waybill.cli.batch.CheckCommand;
import dev.waybill.cli.batch.RunCommand;
import dev.waybill.cli.batch.RunsCommand;
import dev.waybill.cli.cluster.ClusterCommand;
import dev.waybill.cli.cluster.RepairCommand;
import dev.waybill.cli.process.CoordinatorCommand;
import dev.waybill.cli.process.WorkerCommand;
import dev.waybill.cli.query.QueryCommand;
import dev.waybill.cli.query.ResultCommand;
import dev.waybill.cli.shell.SqlCommand;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.Terminals;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.environment.EnvironmentFingerprint;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/waybill}. */
@Command(
    name = "waybill",
    description = "A distributed batch SQL engine for Parquet.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    abbreviateSynopsis = true)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          RunCommand.class,
          SqlCommand.class,
          CheckCommand.class,
          RunsCommand.class,
          QueryCommand.class,
          ResultCommand.class,
          UsersCommand.class,
          PoolsCommand.class,
          AuditCommand.class,
          ClusterCommand.class,
          RepairCommand.class,
          CoordinatorCommand.class,
          WorkerCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    if (arguments.length > 0 && List.of("coordinator", "worker").contains(arguments[0])) {
      // The fingerprint reads every library, so it is computed while the options are parsed.
      Thread.ofPlatform().name("fingerprint").daemon().start(EnvironmentFingerprint::getCurrent);
    }
    System.exit(runCommand(arguments));
  }

  /** Returns the exit status: 0 for success, 1 for a failure and 2 for a usage error. */
  public static int runCommand(String... arguments) {
    var commandLine = new CommandLine(new Main());
    // Building the model of only the invoked command shortens start-up.
    List<Class<?>> invoked =
        COMMANDS.stream()
            .filter(command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    (invoked.isEmpty() ? COMMANDS : invoked).forEach(commandLine::addSubcommand);
    setVersionProvider(commandLine);
    return commandLine
        .registerConverter(Path.class, new Converters.LocalPath())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, _) -> {
          System.err.printf(
              "waybill: %s%nSee '%s --help'.%n",
              error.getMessage(), error.getCommandLine().getCommandSpec().qualifiedName());
          return ExitCode.USAGE;
        })
        .setExecutionExceptionHandler((error, _, _) -> reportFailure(error))
        .execute(arguments);
  }

  /** A subcommand that inherits the provider calls it at once, which reads every library. */
  private static void setVersionProvider(CommandLine command) {
    command.getCommandSpec().versionProvider(new Version());
    command.getSubcommands().values().forEach(Main::setVersionProvider);
  }

  private static int reportFailure(Exception failure) {
    WaybillException error = WaybillException.from(failure);
    if (error.getCode() == ErrorCode.INTERNAL_ERROR && error.getCause() != null) {
      LoggerFactory.getLogger(Main.class).error("Internal error", failure);
    }
    System.err.println("waybill: " + Terminals.escapeControlCharacters(error.getMessage()));
    return error instanceof UsageException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Waybill build " + EnvironmentFingerprint.getCurrent().getBuildId()};
    }
  }
}
