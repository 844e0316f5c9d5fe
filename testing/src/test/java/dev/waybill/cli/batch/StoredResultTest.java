package dev.waybill.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ObjectWriter;
import dev.waybill.storage.writer.ParquetWriter;
import dev.waybill.testing.MinioServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Concatenations within MinIO, of files below, near and above the least size of a part. */
class StoredResultTest {
  private static final List<Field> FIELDS = List.of(new Field("n", Type.BIGINT));
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int[] BATCH_COUNTS = {1, 400, 1000, 1100, 2100};

  @Test
  void keepsTheOrderOfRowsForAnySequenceOfSizes(@TempDir Path directory) throws Exception {
    try (var minio = MinioServer.start(directory);
        var database = new DuckDb(2)) {
      ObjectStore store = ObjectStores.open(minio.getUri("store"));
      var random = new Random(3);
      List<ObjectInfo> sources = new ArrayList<>();
      for (int batchCount : BATCH_COUNTS) {
        sources.add(writeFile(store, "source" + batchCount, batchCount, random));
        saveObject(store, sources.getLast().key(), directory);
      }
      for (int round = 0; round < 6; round++) {
        List<ObjectInfo> files = random.ints(4, 0, sources.size()).mapToObj(sources::get).toList();
        try (ObjectWriter writer = store.createObject("joined")) {
          new StoredResult(store, FIELDS, files).concatenateFiles(writer);
          assertThat(writer.commit()).isEqualTo(store.getObjectInfo("joined"));
        }
        assertThat(
                database.queryRows(
                    "SELECT count(*) FROM read_parquet(%s) x POSITIONAL JOIN read_parquet(%s) y WHERE x.n IS DISTINCT FROM y.n"
                        .formatted(
                            DuckDb.quoteLiteral(saveObject(store, "joined", directory)),
                            files.stream()
                                .map(file -> DuckDb.quoteLiteral(directory.resolve(file.key())))
                                .toList())))
            .as("%s", files)
            .containsExactly(List.of(0L));
      }
    }
  }

  private static ObjectInfo writeFile(
      ObjectStore store, String key, int batchCount, Random random) {
    try (ObjectWriter output = store.createObject(key)) {
      var writer = new ParquetWriter(FIELDS, output, 4 << 20);
      for (int index = 0; index < batchCount; index++) {
        Vector values =
            Values.createVector(Type.BIGINT, random.longs(BATCH_ROW_COUNT).boxed().toList());
        writer.addBatch(new Batch(BATCH_ROW_COUNT, new Vector[] {values}));
      }
      writer.finishFile();
      return output.commit();
    }
  }

  private static Path saveObject(ObjectStore store, String key, Path directory) throws Exception {
    return Files.write(directory.resolve(key), store.readObject(key).orElseThrow());
  }
}
