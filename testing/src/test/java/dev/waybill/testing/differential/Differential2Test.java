package dev.waybill.testing.differential;

import dev.waybill.testing.TestShard;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The odd seeds. */
class Differential2Test extends DifferentialFixture {
  @Test
  void generatedQueriesEqualReference(@TempDir Path directory) throws IOException {
    compareQueries(/* usesLargestTables= */ false, new TestShard(1, 2), directory);
  }
}
