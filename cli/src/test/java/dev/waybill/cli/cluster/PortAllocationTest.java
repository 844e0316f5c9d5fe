package dev.waybill.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class PortAllocationTest {
  @Test
  void reservesAPortForAServerThatReusesAddresses() throws IOException {
    var address =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), ClusterConfig.allocatePort(new HashSet<>()));

    try (var probe = new ServerSocket()) {
      probe.setReuseAddress(false);
      assertThatThrownBy(() -> probe.bind(address)).isInstanceOf(BindException.class);
    }
    try (var server = new ServerSocket()) {
      server.bind(address);
      assertThat(server.getLocalPort()).isEqualTo(address.getPort());
    }
  }
}
