package dev.waybill.testing.differential;

import dev.waybill.testing.TestShard;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The even seeds. */
class Differential1Test extends DifferentialFixture {
  @Test
  void generatedQueriesEqualReference(@TempDir Path directory) throws IOException {
    compareQueries(/* usesLargestTables= */ false, new TestShard(0, 2), directory);
  }
}
