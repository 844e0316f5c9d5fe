package dev.waybill.testing.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.s3.S3Model;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.testing.TestPorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Waybill's S3 client on a model of three hosts, of which the last two hold the objects. */
class S3ModelTest {
  private final List<S3Model> hosts = new ArrayList<>();

  @TempDir Path directory;

  @BeforeEach
  void startHosts() throws IOException {
    List<InetSocketAddress> addresses =
        IntStream.range(0, 3)
            .mapToObj(_ -> new InetSocketAddress("127.0.0.1", TestPorts.allocatePort()))
            .toList();
    for (int index = 0; index < addresses.size(); index++) {
      Path root = Files.createDirectory(directory.resolve("host" + index));
      hosts.add(new S3Model(root, addresses, index, 2));
      hosts.getLast().setFirstByteDelay(Duration.ZERO);
    }
    System.setProperty(
        "aws.endpointUrlS3", hosts.getFirst().getClientEnvironment().get("AWS_ENDPOINT_URL"));
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    System.setProperty("aws.disableEc2Metadata", "true");
  }

  @AfterEach
  void stopHosts() throws IOException {
    for (S3Model host : hosts) {
      host.close();
    }
  }

  @Test
  void behavesLikeAMapOfKeys() {
    ObjectStore store = ObjectStores.open("s3://store/a");
    Map<String, String> expected = new TreeMap<>();
    var random = new Random(1);
    for (int step = 0; step < 150; step++) {
      String key = List.of("log", "x=1 &", "é").get(random.nextInt(3)) + "/" + random.nextInt(4);
      String content = "v".repeat(random.nextInt(3)) + step;
      switch (random.nextInt(4)) {
        case 0 -> {
          store.putObject(key, content.getBytes(UTF_8));
          expected.put(key, content);
        }
        case 1 ->
            assertThat(store.putIfAbsent(key, content.getBytes(UTF_8)))
                .isEqualTo(expected.putIfAbsent(key, content) == null);
        case 2 -> {
          store.deleteObject(key);
          expected.remove(key);
        }
        default ->
            assertThat(store.readObject(key).map(bytes -> new String(bytes, UTF_8)).orElse(null))
                .isEqualTo(expected.get(key));
      }
    }

    assertThat(store.listObjects(""))
        .containsExactlyElementsOf(expected.keySet().stream().map(store::getObjectInfo).toList());
    store.deleteDirectory("é");
    assertThat(store.listChildren("")).containsExactly("log/", "x=1 &/");
  }

  @Test
  void joinsUploadedAndCopiedParts() {
    ObjectStore store = ObjectStores.open("s3://output");
    byte[] content = new byte[17_000_000];
    new Random(2).nextBytes(content);
    store.putObject("a b", content);

    try (ObjectWriter writer = store.createObject("copy")) {
      writer.write(content, 0, 10);
      writer.copyRange(store, store.getObjectInfo("a b"), 10, content.length - 10);
      assertThat(writer.commit()).isEqualTo(store.getObjectInfo("copy"));
    }

    assertThat(store.readObject("copy").orElseThrow()).isEqualTo(content);
  }

  @Test
  void readsTheLakeFromTheFasterCopy() {
    ObjectStore lake = ObjectStores.open("s3://lake");
    IntStream.range(0, 8).forEach(index -> lake.putObject("t/" + index, new byte[] {(byte) index}));
    List<ObjectInfo> objects = lake.listObjects("t");
    hosts.get(1).setFirstByteDelay(Duration.ofSeconds(3));

    for (ObjectInfo object : objects) {
      assertThat(lake.findObject(object.key())).hasValue(object);
    }

    assertThat(hosts.get(1).takeCounters().getCount())
        .isLessThan(hosts.get(2).takeCounters().getCount());
  }

  @Test
  void throttlesReadsAndUploadsThatStillSucceed() {
    hosts.forEach(host -> host.limitPrefixRate(20));
    ObjectStore store = ObjectStores.open("s3://output");

    List<Integer> values =
        IntStream.range(0, 24)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    24,
                    index -> {
                      store.putObject("t/" + index, new byte[] {index.byteValue()});
                      return (int) store.readObject("t/" + index).orElseThrow()[0];
                    }))
            .toList();

    assertThat(values).isEqualTo(IntStream.range(0, 24).boxed().toList());
    assertThat(hosts.stream().mapToLong(host -> host.takeCounters().throttledCount()).sum())
        .isPositive();
  }
}
