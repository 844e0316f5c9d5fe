package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.protocol.transport.TransportSecurity;
import dev.waybill.storage.cache.CacheKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerCacheTest {
  private static final CacheKey KEY = CacheKey.of("entry");

  @TempDir Path root;

  /** {@code EnvironmentFingerprintTest} shows that time zone data changes the digest. */
  @ParameterizedTest
  @CsvSource({"first,true", "second,false"})
  void keepsEntriesOnlyUnderTheSameEnvironmentDigest(String nextDigest, boolean expectsEntry) {
    try (var directories = DataDirectories.open(List.of(root), WorkerConfig.NO_DISK_LIMIT)) {
      try (var cache = openCache(directories, "first")) {
        cache.getCache().putBytes(KEY, new byte[10], 0, 10);
      }

      try (var cache = openCache(directories, nextDigest)) {
        assertThat(cache.getCache().containsEntry(KEY)).isEqualTo(expectsEntry);
      }
    }
  }

  private WorkerCache openCache(DataDirectories directories, String environmentDigest) {
    var config =
        new WorkerConfig(
            List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
            "",
            List.of(root),
            "",
            "",
            0,
            1,
            256 << 20,
            WorkerConfig.NO_DISK_LIMIT,
            1 << 30,
            TransportSecurity.createPlaintext("secret"),
            environmentDigest,
            null);
    return new WorkerCache(config, new WorkerMemory(config.memoryBytes(), 1), directories);
  }
}
