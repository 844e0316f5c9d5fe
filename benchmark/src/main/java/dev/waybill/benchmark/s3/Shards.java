package dev.waybill.benchmark.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Divides the objects of a model between hosts.
 *
 * <p>Host 0 has the log and lease of each store, and a sparse file for every object, from which it
 * lists. Any other object belongs to host 1 + CRC-32(key) % (hostCount - 1), as in {@code
 * generate.py --shard}. The following hosts have copies of the objects in the bucket {@code lake},
 * and a read uses whichever answers faster.
 */
final class Shards {
  static final String LAKE_BUCKET = "lake";

  /** Marks a change that its receiver applies as it is. The value is the modification time. */
  static final String REPLICA_HEADER = "x-model-time";

  private static final String SIZE_HEADER = "x-model-size";
  private static final String INDEX_DIRECTORY = ".index";
  private static final Pattern COORDINATOR_PATH =
      Pattern.compile("store/[^/]+/((log|lease)/.*|[^/]*)");

  private final ObjectFiles files;
  private final List<Peer> peers;
  private final int hostIndex;
  private final int lakeCopyCount;
  private Map<String, ObjectVersion> publishedVersions = Map.of();

  Shards(ObjectFiles files, List<InetSocketAddress> hosts, int hostIndex, int lakeCopyCount) {
    this.files = files;
    this.peers = hosts.stream().map(Peer::new).toList();
    this.hostIndex = hostIndex;
    this.lakeCopyCount = Math.clamp(hosts.size() - 1, 1, lakeCopyCount);
  }

  /** Returns the host that should answer {@code request}, or null if it is this one. */
  @Nullable Peer findOtherHost(HttpHead request, boolean isListing) {
    List<Integer> holders = isListing ? List.of(0) : listHolders(request.getPath());
    if (!request.isRead()) {
      holders = holders.subList(0, 1);
    }
    return holders.contains(hostIndex)
        ? null
        : holders.stream()
            .map(peers::get)
            .min(Comparator.comparingDouble(Peer::estimateDelay))
            .orElseThrow();
  }

  static void forwardRequest(HttpConnection client, HttpHead request, Peer peer)
      throws IOException {
    peer.runExchange(connection -> {
      connection.writeText(request.formatText());
      client.copyBytes(connection.socket, request.getContentLength());
      HttpHead response = connection.readHead();
      client.writeText(response.formatText());
      long bodyBytes = request.getMethod().equals("HEAD") ? 0 : response.getContentLength();
      connection.copyBytes(client.socket, bodyBytes);
      return bodyBytes;
    });
  }

  /** Writes the body of a successful GET to {@code target}, and otherwise throws. */
  void readObject(String path, Map<String, String> headers, WritableByteChannel target)
      throws IOException {
    peers
        .get(listHolders(path).getFirst())
        .runExchange(connection -> {
          connection.writeText(HttpHead.ofRequest("GET", path, headers).formatText());
          HttpHead response = checkStatus(connection.readHead());
          connection.copyBody(response, target);
          return response.getContentLength();
        });
  }

  Path getListedDirectory(String bucket) throws IOException {
    return files.resolvePath(peers.size() == 1 ? bucket : INDEX_DIRECTORY + "/" + bucket);
  }

  /** Updates the copies and the listing of an object of this host, which is deleted if null. */
  void publishChange(String path, @Nullable ObjectVersion version) throws IOException {
    if (peers.size() == 1) {
      return;
    }
    for (int holder : listHolders(path)) {
      if (holder != hostIndex) {
        sendChange(holder, path, version, /* sendsContent= */ true);
      }
    }
    sendChange(0, INDEX_DIRECTORY + "/" + path, version, /* sendsContent= */ false);
  }

  void applyChange(HttpConnection sender, HttpHead request) throws IOException {
    if (request.getMethod().equals("DELETE")) {
      files.deleteObject(request.getPath());
    } else {
      long size = Long.parseLong(request.headers().getOrDefault(SIZE_HEADER, "0"));
      var _ =
          files.writeObject(
              request.getPath(),
              Instant.parse(request.headers().getOrDefault(REPLICA_HEADER, "")),
              /* replacesObject= */ true,
              file -> {
                sender.copyBody(request, file);
                if (file.size() < size) {
                  file.write(ByteBuffer.allocate(1), size - 1);
                }
              });
    }
    sender.sendText(200, "", "");
  }

  /** Publishes the lake's files that a generator has changed on this host, and counts all. */
  synchronized int publishLake() throws IOException {
    Path lake = Files.createDirectories(files.resolvePath(LAKE_BUCKET));
    Map<String, ObjectVersion> versions = new HashMap<>();
    try (Stream<Path> paths = Files.walk(lake)) {
      paths.forEach(file -> {
        String path = LAKE_BUCKET + "/" + lake.relativize(file);
        if (listHolders(path).getFirst() == hostIndex) {
          ObjectVersion.find(file).ifPresent(version -> versions.put(path, version));
        }
      });
    }
    for (String path : Sets.union(versions.keySet(), publishedVersions.keySet())) {
      if (!Objects.equals(versions.get(path), publishedVersions.get(path))) {
        publishChange(path, versions.get(path));
      }
    }
    publishedVersions = versions;
    return versions.size();
  }

  void closeConnections() throws IOException {
    for (Peer peer : peers) {
      peer.closeConnections();
    }
  }

  private List<Integer> listHolders(String path) {
    if (peers.size() == 1 || COORDINATOR_PATH.matcher(path).matches()) {
      return List.of(0);
    }
    var checksum = new CRC32();
    checksum.update(path.substring(path.indexOf('/') + 1).getBytes(UTF_8));
    return IntStream.range(0, path.startsWith(LAKE_BUCKET + "/") ? lakeCopyCount : 1)
        .mapToObj(copy -> 1 + (int) ((checksum.getValue() + copy) % (peers.size() - 1)))
        .toList();
  }

  private void sendChange(
      int holder, String path, @Nullable ObjectVersion version, boolean sendsContent)
      throws IOException {
    long size = version == null ? 0 : version.size();
    long bodyBytes = sendsContent ? size : 0;
    HttpHead request =
        HttpHead.ofRequest(
            version == null ? "DELETE" : "PUT",
            path,
            Map.of(
                REPLICA_HEADER,
                String.valueOf(version == null ? Instant.EPOCH : version.time()),
                SIZE_HEADER,
                Long.toString(size),
                "content-length",
                Long.toString(bodyBytes)));
    peers
        .get(holder)
        .runExchange(connection -> {
          connection.writeText(request.formatText());
          if (bodyBytes > 0) {
            try (var file = FileChannel.open(files.resolvePath(path))) {
              for (long offset = 0; offset < bodyBytes; ) {
                offset += file.transferTo(offset, bodyBytes - offset, connection.socket);
              }
            }
          }
          var _ = checkStatus(connection.readHead());
          return bodyBytes;
        });
  }

  private static HttpHead checkStatus(HttpHead response) throws IOException {
    if (response.getStatus() >= 300) {
      throw new IOException("Another host of the model answered " + response.line());
    }
    return response;
  }
}
