package dev.waybill.benchmark;

import dev.waybill.benchmark.fault.FaultCommand;
import dev.waybill.benchmark.night.NightCommand;
import dev.waybill.benchmark.s3.S3ModelCommand;
import dev.waybill.benchmark.scale.ScaleCommand;
import dev.waybill.benchmark.shuffle.ShuffleBenchmarkCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/benchmark}. */
@Command(
    name = "benchmark",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      GenerateCommand.class,
      RunBenchmarkCommand.class,
      ShuffleBenchmarkCommand.class,
      VerifyCommand.class,
      ScaleCommand.class,
      LakeBenchmarkCommand.class,
      NightCommand.class,
      S3ModelCommand.class,
      FaultCommand.class
    })
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchmarkMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
