package dev.waybill.cli.process;

import dev.waybill.cli.support.LocalFiles;
import java.io.File;
import java.io.IOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;

/** Identifies the code of this process. A coordinator refuses workers with another build id. */
public final class BuildId {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private BuildId() {}

  /** Hashes the checksums of the classes in Waybill's jars, which the jar directories hold. */
  public static String computeId() {
    long hash = 0;
    List<File> jars =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .map(File::new)
            .filter(file -> file.getName().matches("waybill-(?!benchmark|testing).*\\.jar"))
            .sorted(Comparator.comparing(File::getName))
            .toList();
    for (File jar : jars) {
      try (var archive = new ZipFile(jar)) {
        hash =
            hash * HASH_MULTIPLIER
                + archive.stream()
                    .filter(entry -> entry.getName().endsWith(".class"))
                    .mapToLong(entry -> entry.getCrc() * (entry.getName().hashCode() | 1))
                    .sum();
      } catch (IOException e) {
        throw LocalFiles.createError("read", jar.toPath(), e);
      }
    }
    return HexFormat.of().toHexDigits(hash);
  }
}
