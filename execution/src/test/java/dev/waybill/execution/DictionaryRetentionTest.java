package dev.waybill.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.execution.hash.KeyTable;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator that receives no further batch must not retain the dictionaries of a row group. */
class DictionaryRetentionTest {
  private static final List<Type> TYPES = List.of(Type.VARCHAR);

  @Test
  void releasesTheDictionaryOfASplitBatch() {
    assertDictionaryIsCollected(new BatchSplitter(TYPES, 1, _ -> {}));
  }

  @Test
  void releasesTheDictionaryOfAddedKeys() {
    var table = new KeyTable(TYPES);
    assertDictionaryIsCollected(batch -> table.addKeys(batch.columns(), 1, new int[1]));
  }

  private static void assertDictionaryIsCollected(BatchSink sink) {
    WeakReference<byte[]> dictionaryBytes = addEncodedRow(sink);
    System.gc();

    assertThat(dictionaryBytes.get()).isNull();
    Reference.reachabilityFence(sink);
  }

  private static WeakReference<byte[]> addEncodedRow(BatchSink sink) {
    var dictionary = new BytesVector(new byte[64], new int[] {0, 16}, null);
    sink.addBatch(new Batch(1, new DictionaryVector(dictionary, 1, new int[1], null)));
    return new WeakReference<>(dictionary.data());
  }
}
