package dev.waybill.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the external programs that tests use. */
public final class TestTools {
  private TestTools() {}

  public static Path getCheckoutDirectory() {
    return Path.of(System.getProperty("waybill.checkout"));
  }

  /**
   * Returns a program from .tools or PATH. If it is missing, the test is skipped, or fails in CI.
   */
  public static Path requireProgram(String name) {
    Optional<Path> program =
        Stream.concat(
                Stream.of(getCheckoutDirectory().resolve(".tools", name, "bin")),
                Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                    .filter(_ -> !name.equals("python"))
                    .map(Path::of))
            .map(directory -> directory.resolve(name))
            .filter(Files::isExecutable)
            .findFirst();
    String reason = name + " is not installed; see .ci/run and testing/install-tools.sh";
    assumeTrue(program.isPresent() || "true".equals(System.getenv("CI")), reason);
    return program.orElseThrow(() -> new AssertionError(reason));
  }
}
