package dev.waybill.plan.stage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Spreads the files of the directory {@code PARENT/NAME} over {@code PARENT/0000/NAME} to {@code
 * PARENT/1111/NAME}. Those prefixes are the first level of Iceberg's object storage layout, so an
 * object store may already have partitioned them. They are few, so a cleanup can list them all.
 */
public final class HashedDirectories {
  private static final int DIRECTORY_COUNT = 16;

  private HashedDirectories() {}

  public static String selectDirectory(String directory, String fileName) {
    return insertPrefix(
        directory, new SplittableRandom(fileName.hashCode()).nextInt(DIRECTORY_COUNT));
  }

  public static List<String> listDirectories(String directory) {
    return IntStream.range(0, DIRECTORY_COUNT)
        .mapToObj(index -> insertPrefix(directory, index))
        .toList();
  }

  private static String insertPrefix(String directory, int index) {
    // The added bit preserves the leading zeros.
    String prefix = Integer.toBinaryString(DIRECTORY_COUNT + index).substring(1);
    int nameIndex = directory.lastIndexOf('/') + 1;
    return directory.substring(0, nameIndex) + prefix + "/" + directory.substring(nameIndex);
  }
}
