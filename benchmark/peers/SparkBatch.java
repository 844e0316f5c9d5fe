import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.apache.spark.sql.SparkSession;

/**
 * Runs a directory of queries on Spark and saves each result as Parquet. Spark settings come from
 * -D options.
 */
public class SparkBatch {
  /** Arguments: data directory, query directory, output directory, concurrency, round count. */
  public static void main(String[] args) throws Exception {
    SparkSession spark = SparkSession.builder().appName("batch").getOrCreate();
    spark.sparkContext().setLogLevel("ERROR");
    for (Path table : Files.list(Path.of(args[0])).toList()) {
      spark
          .read()
          .parquet(table.toString())
          .createOrReplaceTempView(table.getFileName().toString());
    }
    List<Path> queries = Files.list(Path.of(args[1])).sorted().toList();
    var executor = Executors.newFixedThreadPool(Integer.parseInt(args[3]));
    int exitCode = 1;
    try {
      for (int round = 0; round < Integer.parseInt(args[4]); round++) {
        long roundStart = System.nanoTime();
        List<Callable<String>> tasks =
            queries.stream()
                .<Callable<String>>map(query ->
                    () -> {
                      long start = System.nanoTime();
                      spark
                          .sql(Files.readString(query))
                          .write()
                          .mode("overwrite")
                          .parquet(args[2] + "/" + query.getFileName());
                      return "query %s %.1f"
                          .formatted(query.getFileName(), (System.nanoTime() - start) / 1e9);
                    })
                .toList();
        for (var future : executor.invokeAll(tasks)) {
          System.out.println(future.get());
        }
        System.out.printf("makespan_seconds %.1f%n", (System.nanoTime() - roundStart) / 1e9);
      }
      exitCode = 0;
    } catch (Exception e) {
      e.printStackTrace();
    }
    Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .forEach(System.out::println);
    System.out.println(
        "heap_used_mb "
            + (ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20));
    System.exit(exitCode);
  }
}
