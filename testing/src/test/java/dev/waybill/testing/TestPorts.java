package dev.waybill.testing;

import dev.waybill.common.io.LoopbackPorts;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Ports for the servers that cannot bind port 0 or that restart. No other test or cluster receives
 * such a port before this JVM exits.
 */
public final class TestPorts {
  private static final Path OWNER = createOwnerFile();

  private TestPorts() {}

  public static int allocatePort() {
    return LoopbackPorts.allocatePort(OWNER);
  }

  private static Path createOwnerFile() {
    try {
      File file = File.createTempFile("waybill-test-ports", "");
      file.deleteOnExit();
      return file.toPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
