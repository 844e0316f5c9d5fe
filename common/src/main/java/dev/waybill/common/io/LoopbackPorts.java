package dev.waybill.common.io;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports for servers that start later, or that restart on the same port.
 *
 * <p>A port belongs to its owner, a file or directory, for as long as the owner exists, whether or
 * not a server listens. The processes of one user share a registry, which has a symbolic link from
 * each port to its owner. The port of another owner is allocated only if no other port is free.
 */
public final class LoopbackPorts {
  // Below ephemeral ranges, so that neither port 0 nor an outgoing connection takes such a port.
  private static final int MIN_PORT = 10_240;
  private static final int MAX_PORT = 16_384;

  private LoopbackPorts() {}

  /** Returns {@code count} free ports that {@code owner}, which must exist, did not have before. */
  public static synchronized List<Integer> allocatePorts(Path owner, int count) {
    try (FileChannel lockFile = openLockFile();
        var _ = lockFile.lock()) {
      Path realOwner = owner.toRealPath();
      Map<Integer, Path> ownersByPort = readOwners();
      List<Integer> candidates =
          new ArrayList<>(IntStream.range(MIN_PORT, MAX_PORT).boxed().toList());
      candidates.removeIf(port -> realOwner.equals(ownersByPort.get(port)));
      Collections.shuffle(candidates);
      candidates.sort(Comparator.comparing(ownersByPort::containsKey));
      List<Integer> ports =
          candidates.stream().filter(LoopbackPorts::tryReservePort).limit(count).toList();
      if (ports.size() < count) {
        throw new WaybillException(
            ErrorCode.IO_ERROR,
            "Fewer than %d loopback ports from %d to %d are free"
                .formatted(count, MIN_PORT, MAX_PORT));
      }
      for (int port : ports) {
        Files.deleteIfExists(getLink(port));
        Files.createSymbolicLink(getLink(port), realOwner);
      }
      return ports;
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot allocate ports in " + getRegistry(), e);
    }
  }

  public static int allocatePort(Path owner) {
    return allocatePorts(owner, 1).getFirst();
  }

  /**
   * Registers those of {@code ports} that have no owner, as after a reboot or a move of {@code
   * owner}, releases its other ports, and returns those that it now has.
   */
  public static synchronized List<Integer> retainPorts(Path owner, Collection<Integer> ports) {
    try (FileChannel lockFile = openLockFile();
        var _ = lockFile.lock()) {
      Path realOwner = owner.toRealPath();
      Map<Integer, Path> ownersByPort = readOwners();
      for (Map.Entry<Integer, Path> entry : ownersByPort.entrySet()) {
        if (entry.getValue().equals(realOwner) && !ports.contains(entry.getKey())) {
          Files.delete(getLink(entry.getKey()));
        }
      }
      for (int port : ports) {
        if (ownersByPort.putIfAbsent(port, realOwner) == null) {
          Files.createSymbolicLink(getLink(port), realOwner);
        }
      }
      return ports.stream().filter(port -> realOwner.equals(ownersByPort.get(port))).toList();
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot register ports in " + getRegistry(), e);
    }
  }

  /** Also deletes the links whose owners no longer exist. */
  private static Map<Integer, Path> readOwners() throws IOException {
    Map<Integer, Path> ownersByPort = new HashMap<>();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(getRegistry(), "[0-9]*")) {
      for (Path link : links) {
        if (Files.exists(link)) {
          ownersByPort.put(
              Integer.parseInt(link.getFileName().toString()), Files.readSymbolicLink(link));
        } else {
          Files.delete(link);
        }
      }
    }
    return ownersByPort;
  }

  private static FileChannel openLockFile() throws IOException {
    PrivateFiles.createDirectories(getRegistry());
    return FileChannel.open(
        getRegistry().resolve("lock"),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        LinkOption.NOFOLLOW_LINKS);
  }

  private static Path getLink(int port) {
    return getRegistry().resolve(Integer.toString(port));
  }

  /** TMPDIR has the lower priority because it differs between the processes of a host. */
  private static Path getRegistry() {
    String parent =
        Files.isWritable(Path.of("/tmp"))
            ? "/tmp"
            : System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"));
    return Path.of(parent, "waybill-ports-" + System.getProperty("user.name"));
  }

  /**
   * Leaves a free {@code port} in the TCP state TIME_WAIT. For about a minute, other users then
   * skip it too, whereas a server binds it with SO_REUSEADDR.
   */
  private static boolean tryReservePort(int port) {
    InetAddress host = InetAddress.getLoopbackAddress();
    try {
      try (var probe = new ServerSocket()) {
        probe.setReuseAddress(false);
        probe.bind(new InetSocketAddress(host, port));
      }
      try (var listener = new ServerSocket(port, 0, host);
          var _ = new Socket(host, port)) {
        listener.accept().close();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
