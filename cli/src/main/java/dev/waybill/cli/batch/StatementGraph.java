package dev.waybill.cli.batch;

import dev.waybill.cli.support.UsageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Orders the statements of a batch by the tables and views that they create, read and drop. */
final class StatementGraph {
  private final List<SqlFile> files;
  private final Map<String, SqlFile> creators = new HashMap<>();
  private final Map<SqlFile, List<SqlFile>> prerequisites = new LinkedHashMap<>();

  StatementGraph(List<SqlFile> files) {
    this.files = files;
    for (SqlFile file : files) {
      String name = file.names().createdName();
      SqlFile other = name == null ? null : creators.put(name, file);
      if (other != null) {
        throw new UsageException(
            "%s and %s both create %s".formatted(other.path(), file.path(), name));
      }
    }
    files.forEach(file -> visitFile(file, new ArrayList<>()));
  }

  /** Returns the files, each after its prerequisites and otherwise in the given order. */
  List<SqlFile> getOrderedFiles() {
    return List.copyOf(prerequisites.keySet());
  }

  List<SqlFile> getPrerequisites(SqlFile file) {
    return prerequisites.getOrDefault(file, List.of());
  }

  private void visitFile(SqlFile file, List<SqlFile> path) {
    if (prerequisites.containsKey(file)) {
      return;
    }
    int cycleStart = path.indexOf(file);
    path.add(file);
    if (cycleStart >= 0) {
      throw new UsageException(
          "The statements depend on each other in a cycle: "
              + path.subList(cycleStart, path.size()).stream()
                  .map(SqlFile::name)
                  .collect(Collectors.joining(" -> ")));
    }
    List<SqlFile> required = findPrerequisites(file);
    required.forEach(prerequisite -> visitFile(prerequisite, path));
    path.removeLast();
    prerequisites.put(file, required);
  }

  private List<SqlFile> findPrerequisites(SqlFile file) {
    Set<SqlFile> required = new LinkedHashSet<>();
    file.names().readNames().stream()
        .map(creators::get)
        .filter(Objects::nonNull)
        .forEach(required::add);
    String createdName = file.names().createdName();
    if (createdName != null) {
      files.stream()
          .filter(
              other -> createdName.equals(other.names().droppedName()) && precedesCreator(other))
          .forEach(required::add);
    }
    String droppedName = file.names().droppedName();
    if (droppedName != null && !precedesCreator(file)) {
      Optional.ofNullable(creators.get(droppedName)).ifPresent(required::add);
      addReaders(droppedName, required);
    }
    required.remove(file);
    return List.copyOf(required);
  }

  /**
   * A DROP listed before the CREATE of its name runs before it. Any other runs after all readers.
   */
  private boolean precedesCreator(SqlFile drop) {
    SqlFile creator = creators.get(drop.names().droppedName());
    return creator != null && files.indexOf(drop) < files.indexOf(creator);
  }

  /** Adds the statements that read {@code name}, directly or through the views of the batch. */
  private void addReaders(String name, Set<SqlFile> readers) {
    for (SqlFile file : files) {
      String createdName = file.names().createdName();
      if (file.names().readNames().contains(name) && readers.add(file) && createdName != null) {
        addReaders(createdName, readers);
      }
    }
  }
}
