package dev.waybill.testing.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.BenchmarkMain;
import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code benchmark night} on three loopback addresses that only this process uses. */
class NightCommandTest {
  @Test
  void checksANightOnSeveralHosts(@TempDir Path directory) throws IOException {
    Path remoteShell = Files.writeString(directory.resolve("remote-shell"), "shift; exec \"$@\"\n");
    Path launcher =
        Files.writeString(
            directory.resolve("waybill"),
            "#!/bin/sh\nexec '%s' \"$@\"\n"
                .formatted(String.join("' '", CommandProcess.listLauncherWords())));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    long processId = ProcessHandle.current().pid();
    String prefix = "127.%d.%d.".formatted(192 + processId / 256 % 63, processId % 256);
    var builder =
        new ProcessBuilder(
            JvmOptions.getJavaExecutable(),
            "-Dwaybill.checkout=" + TestTools.getCheckoutDirectory(),
            "-cp",
            System.getProperty("java.class.path"),
            BenchmarkMain.class.getName(),
            "night",
            directory.toString(),
            "--hosts=%s1,%1$s2,%1$s3".formatted(prefix),
            "--remote-shell=sh " + remoteShell,
            "--launcher=" + launcher,
            "--scale=0.02",
            "--seed=3",
            "--queries=6",
            "--workers=1",
            "--worker-option=memory=512m",
            "--coordinator-option=memory=512m",
            "--save-results");
    builder.environment().put("WAYBILL_PYTHON", TestTools.requireProgram("python").toString());

    try (var command = new CommandProcess(builder)) {
      assertThat(command.waitForExit().assertSuccess().output())
          .contains("equal_to_duckdb 6 different 0");
    }
    assertThat(Files.readAllLines(directory.resolve("host-0/night-0.digests"))).hasSize(6);
  }
}
