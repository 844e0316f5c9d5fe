package dev.waybill.storage.table;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.math.ContentDigest;
import dev.waybill.storage.listing.TableFiles;
import dev.waybill.storage.store.CacheSources;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes the files behind the cache entries of a file group, so that one listing of their table
 * shows whether any is deleted or rewritten. Plans hold the descriptions, so they are compact: the
 * adjacent files of a directory are a range of keys with the sum of their hashes. The files of a
 * lake table lie among unreferenced ones, so each has its own hash.
 */
public final class GroupSources {
  private static final String SEPARATOR = "\0";
  private static final String RANGE = "range";
  private static final String PATHS = "paths";

  private GroupSources() {}

  public static String describeFiles(FileSelection group) {
    List<DataFile> files = new ArrayList<>();
    group.visitFiles((file, _) -> files.add(file));
    String tableUri = group.getSnapshot().uri();
    if (files.stream().allMatch(file -> file.version().startsWith(ObjectInfo.IMMUTABLE_PREFIX))) {
      String hashes =
          files.stream()
              .map(file -> DataFile.resolveUri(tableUri, file.path()))
              .filter(uri -> uri.startsWith(tableUri + "/"))
              .map(GroupSources::hashPath)
              .collect(Collectors.joining(SEPARATOR));
      return String.join(SEPARATOR, PATHS, tableUri, hashes);
    }
    long hashSum =
        files.stream()
            .mapToLong(file -> hashObject(new ObjectInfo(file.path(), file.size(), file.version())))
            .sum();
    return String.join(
        SEPARATOR,
        RANGE,
        tableUri,
        files.getFirst().path(),
        files.getLast().path(),
        Long.toString(hashSum));
  }

  /**
   * Returns those of the groups and {@link CacheSources single files} that are confirmed to have
   * changed.
   */
  public static Set<String> findOutdatedSources(Set<String> sources) {
    Set<String> outdatedSources = new HashSet<>();
    Map<List<String>, List<String>> groupsByTable = new HashMap<>();
    for (String source : sources) {
      List<String> parts = List.of(source.split(SEPARATOR, 3));
      if (parts.size() == 3) {
        groupsByTable.computeIfAbsent(parts.subList(0, 2), _ -> new ArrayList<>()).add(source);
      } else if (CacheSources.isOutdated(source)) {
        outdatedSources.add(source);
      }
    }
    groupsByTable.forEach((kindAndUri, groups) -> {
      String tableUri = kindAndUri.getLast();
      try {
        Predicate<List<String>> isOutdated =
            ObjectStores.isDeleted(tableUri)
                ? _ -> true
                : kindAndUri.getFirst().equals(RANGE)
                    ? compareRanges(ObjectStores.open(tableUri), groups)
                    : comparePaths(ObjectStores.open(tableUri), groups);
        groups.stream()
            .filter(group -> isOutdated.test(getValues(group)))
            .forEach(outdatedSources::add);
      } catch (WaybillException _) {
        // The next sweep lists the table again.
      }
    });
    return outdatedSources;
  }

  private static Predicate<List<String>> compareRanges(ObjectStore table, List<String> groups) {
    Set<String> boundaryKeys = collectValues(groups);
    Map<String, Long> sumsBefore = new HashMap<>();
    Map<String, Long> sumsAfter = new HashMap<>();
    var hashSum = new AtomicLong();
    int _ =
        TableFiles.visitDataFiles(
            table,
            _ -> {},
            object -> {
              long sumBefore = hashSum.getAndAdd(hashObject(object));
              if (boundaryKeys.contains(object.key())) {
                sumsBefore.put(object.key(), sumBefore);
                sumsAfter.put(object.key(), hashSum.get());
              }
            });
    return range -> {
      Long start = sumsBefore.get(range.getFirst());
      Long end = range.size() == 3 ? sumsAfter.get(range.get(1)) : null;
      return start == null || end == null || !Long.toString(end - start).equals(range.getLast());
    };
  }

  private static Predicate<List<String>> comparePaths(ObjectStore table, List<String> groups) {
    Set<String> missingHashes = collectValues(groups);
    missingHashes.remove("");
    table.visitObjects(
        "", object -> missingHashes.remove(hashPath(table.resolveUri(object.key()))));
    return hashes -> hashes.stream().anyMatch(missingHashes::contains);
  }

  private static Set<String> collectValues(List<String> groups) {
    return groups.stream()
        .flatMap(group -> getValues(group).stream())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns what follows the kind and the table in a description. */
  private static List<String> getValues(String group) {
    return Stream.of(group.split(SEPARATOR, -1)).skip(2).toList();
  }

  private static String hashPath(String uri) {
    return ContentDigest.computeId(uri).substring(0, 8);
  }

  /** Hosts agree only on the modification time in the version of a local file. */
  private static long hashObject(ObjectInfo object) {
    return HexFormat.fromHexDigitsToLong(
        ContentDigest.computeId(
            object.key(), Long.toString(object.size()), object.version().split(":", 2)[0]),
        0,
        16);
  }
}
