package dev.waybill.testing.write;

import dev.waybill.testing.write.ModelStatement.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Generates the files of a run whose documented order is the order of the returned list. */
final class ModelRunGenerator {
  static final List<String> TABLES = List.of("a", "b", "c", "d");
  static final List<String> FEEDS = List.of("x", "y");

  private final Random random;
  private final boolean isPartitioned;
  private final boolean isBuiltInCatalog;
  private final Set<String> existingTables;
  private final List<ModelStatement> statements = new ArrayList<>();
  private int fileIndex;

  ModelRunGenerator(
      Random random, boolean isPartitioned, boolean isBuiltInCatalog, Set<String> initialTables) {
    this.random = random;
    this.isPartitioned = isPartitioned;
    this.isBuiltInCatalog = isBuiltInCatalog;
    existingTables = new TreeSet<>(initialTables);
  }

  static <T> T chooseElement(Random random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns a night like those of the three-nights example, which publishes late data. */
  List<ModelStatement> generatePipeline() {
    boolean hasStagingTable = random.nextBoolean();
    addPipelineStatement(Kind.CREATE_IF_ABSENT, "a", "");
    if (hasStagingTable) {
      addPipelineStatement(Kind.REPLACE, "c", "x");
    }
    addPipelineStatement(
        isPartitioned ? Kind.OVERWRITE_PARTITION : Kind.OVERWRITE,
        "a",
        hasStagingTable ? "c" : "x");
    addPipelineStatement(Kind.REPLACE, "b", "a");
    addPipelineStatement(Kind.QUERY, "", "b");
    if (hasStagingTable && random.nextBoolean()) {
      addPipelineStatement(Kind.DROP, "c", "");
    }
    return statements;
  }

  List<ModelStatement> generateStatements() {
    int statementCount = 2 + random.nextInt(5);
    int newFilePercent = chooseElement(random, List.of(0, 40, 100));
    while (statements.size() < statementCount) {
      if (addRandomStatement() && random.nextInt(100) < newFilePercent) {
        fileIndex++;
      }
    }
    return statements;
  }

  private void addPipelineStatement(Kind kind, String target, String source) {
    addStatement(kind, target, source);
    fileIndex += random.nextInt(2);
  }

  private boolean addRandomStatement() {
    Kind kind = chooseElement(random, List.of(Kind.values()));
    String target = kind == Kind.QUERY ? "" : chooseElement(random, TABLES.subList(0, 3));
    boolean readsTable = !existingTables.isEmpty() && random.nextBoolean();
    String source =
        kind.hasSource()
            ? chooseElement(random, readsTable ? List.copyOf(existingTables) : FEEDS)
            : "";
    if (kind == Kind.RENAME && source.equals(target)) {
      return isBuiltInCatalog && addRebuild(target);
    }
    boolean hasTarget = existingTables.contains(target);
    boolean isValid =
        switch (kind) {
          case QUERY, REPLACE, CREATE_IF_ABSENT, DROP_IF_PRESENT -> random.nextBoolean();
          case CREATE -> !hasTarget;
          case RENAME ->
              isBuiltInCatalog && !hasTarget && readsTable && listEarlierUses(source).isEmpty();
          case OVERWRITE_PARTITION -> hasTarget && isPartitioned;
          case DROP_SCHEMA -> hasTarget && isBuiltInCatalog && random.nextBoolean();
          case OPTIMIZE, TRUNCATE -> hasTarget && random.nextBoolean();
          default -> hasTarget;
        };
    // Between files, a creation precedes all modifications, and these precede all readers.
    boolean keepsOrder =
        listEarlierUses(target).stream()
            .noneMatch(use -> kind.changesCatalog() || use.source().equals(target));
    if (!isValid || !keepsOrder || source.equals(target)) {
      return false;
    }
    addStatement(kind, target, source);
    return true;
  }

  /** Replaces {@code target} by a renamed copy. */
  private boolean addRebuild(String target) {
    if (!listEarlierUses("d").isEmpty()
        || listEarlierUses(target).stream()
            .anyMatch(use -> use.kind().changesCatalog() || use.source().equals(target))) {
      return false;
    }
    addStatement(Kind.CREATE, "d", random.nextBoolean() ? target : "x");
    addStatement(Kind.DROP, target, "");
    addStatement(Kind.RENAME, target, "d");
    return true;
  }

  private List<ModelStatement> listEarlierUses(String table) {
    return statements.stream()
        .filter(statement -> statement.fileIndex() < fileIndex && !table.isEmpty())
        .filter(statement -> statement.target().equals(table) || statement.source().equals(table))
        .toList();
  }

  private void addStatement(Kind kind, String target, String source) {
    statements.add(
        new ModelStatement(
            fileIndex, kind, target, source, random.nextInt(2), 1 << statements.size()));
    if (kind.isDrop()) {
      existingTables.remove(target);
    } else if (kind != Kind.QUERY) {
      existingTables.add(target);
    }
    if (kind == Kind.RENAME) {
      existingTables.remove(source);
    }
  }
}
