package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestData;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributionTest {
  @Test
  void unpackedTarballRunsTheNightlyBatchWithoutRootPrivileges(@TempDir Path directory)
      throws IOException {
    Optional<Path> tarball =
        LocalFiles.listEntries(TestTools.getCheckoutDirectory().resolve("cli/target")).stream()
            .filter(file -> file.toString().endsWith(".tar.gz"))
            .findFirst();
    assumeTrue(
        tarball.isPresent() || "true".equals(System.getenv("CI")),
        "Only 'package' without -Dquick builds the tarball");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    var builder =
        new ProcessBuilder(
            "sh",
            "-ec",
            """
            tar xzf "$1"
            cp -r "$2" "$3" .
            [ "$(id -u)" != 0 ] || unprivileged="setpriv --reuid=65534 --regid=65534 --clear-groups"
            HOME=$PWD $unprivileged waybill/bin/waybill create-caches
            HOME=$PWD $unprivileged waybill/bin/waybill run --data data --output output --workers 2 --worker-threads 2 --worker-memory 1g queries
            """,
            "sh",
            tarball.orElseThrow().toString(),
            TestData.NIGHTLY.getDataDirectory().toString(),
            TestData.NIGHTLY.getQueryDirectory().toString());
    builder.environment().keySet().removeAll(Set.of("WAYBILL_AOT", "XDG_CACHE_HOME"));

    try (var run = new CommandProcess(builder.directory(directory.toFile()))) {
      run.waitForExit().assertSuccess();
    }

    TestData.NIGHTLY.assertCorrectResults(directory.resolve("output"));
    assertThat(directory.resolve(".cache")).isDirectoryRecursivelyContaining("glob:**/worker.aot");
  }
}
