package dev.waybill.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopbackPortsTest {
  @Test
  void reservesAPortForAServerThatReusesAddresses(@TempDir Path owner) throws IOException {
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), LoopbackPorts.allocatePort(owner));

    try (var probe = new ServerSocket()) {
      probe.setReuseAddress(false);
      assertThatThrownBy(() -> probe.bind(address)).isInstanceOf(BindException.class);
    }
    try (var server = new ServerSocket()) {
      server.bind(address);
      assertThat(server.getLocalPort()).isEqualTo(address.getPort());
    }
  }

  /** These ports are not in TIME_WAIT, like those of a cluster that stopped long ago. */
  @Test
  void skipsThePortsOfAStoppedCluster(@TempDir Path stopped, @TempDir Path starting) {
    List<Integer> stoppedPorts =
        LoopbackPorts.retainPorts(stopped, IntStream.range(11_000, 12_000).boxed().toList());

    assertThat(LoopbackPorts.allocatePorts(starting, 100))
        .hasSize(100)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(stoppedPorts);
  }
}
