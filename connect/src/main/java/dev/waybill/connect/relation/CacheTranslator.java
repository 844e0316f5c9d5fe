package dev.waybill.connect.relation;

import com.google.common.hash.Hashing;
import dev.waybill.common.id.IdDigests;
import dev.waybill.connect.session.CacheRecord;
import dev.waybill.connect.session.CachedTables;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Relation;

/** Reads cached and checkpointed DataFrames from their temporary tables. */
public final class CacheTranslator {
  /** Retains the order of a sorted DataFrame. */
  private static final String ORDINAL = "ordinal";

  private final Translation translation;
  private final CachedTables tables;
  private final Set<String> cachedSources = new TreeSet<>();
  private final List<Relation> enclosingOperators = new ArrayList<>();
  private int enclosingCacheIndex;
  private long enclosingPlanId = -1;
  private Map<Long, List<Runnable>> checksByBypassedId = Map.of();

  CacheTranslator(Translation translation) {
    this.translation = translation;
    tables = new CachedTables(translation.getRunner());
  }

  /** Runs the {@code translator} of {@code relation}, whose cache, if any, encloses its inputs. */
  Frame translateInputs(Relation relation, Supplier<Frame> translator) {
    long previousPlanId = enclosingPlanId;
    int previousIndex = enclosingCacheIndex;
    if (relation.getCommon().hasPlanId()
        && tables.findCache(relation.getCommon().getPlanId()).isPresent()) {
      enclosingPlanId = relation.getCommon().getPlanId();
      enclosingCacheIndex = enclosingOperators.size();
    }
    enclosingOperators.add(relation);
    Frame frame = translator.get();
    enclosingOperators.removeLast();
    enclosingCacheIndex = previousIndex;
    enclosingPlanId = previousPlanId;
    return frame;
  }

  /** Saves the rows of {@code frame}, and returns a relation that reads them. */
  public Relation createCheckpoint(Frame frame) {
    String table = SqlText.quoteName(tables.createCheckpoint(formatSavedQuery(frame)));
    List<String> nullability = translation.describeNullability(frame);
    String columns =
        IntStream.range(0, frame.attributes().size())
            .mapToObj(index -> formatSavedValue(index, nullability))
            .collect(Collectors.joining(", "));
    Relation.Builder relation = Relation.newBuilder();
    relation
        .getToDfBuilder()
        .addAllColumnNames(frame.getNames())
        .getInputBuilder()
        .getSqlBuilder()
        .setQuery("SELECT " + columns + " FROM " + table + formatOrder(frame));
    return relation.build();
  }

  /**
   * Returns {@code frame}, whose rows come from its cache if it has one. Only an action fills it.
   *
   * @param viewIds the views that {@code relation} has expanded
   */
  Frame applyCache(Frame frame, Relation relation, List<String> viewIds, boolean isAction) {
    Session session = translation.getRunner().getSession();
    List<Runnable> bypassChecks = checksByBypassedId.get(frame.planId());
    if (frame.attributes().isEmpty()) {
      return frame;
    } else if (tables.findCache(frame.planId()).isEmpty()) {
      return isAction && bypassChecks == null && RandomDraws.hasReadCache(session, frame.planId())
          ? saveRowsOnDraw(frame, computeQueryKey(frame, relation, viewIds))
          : frame;
    }
    String queryKey = computeQueryKey(frame, relation, viewIds);
    Optional<CacheRecord> cache =
        tables
            .findFilledCache(frame.planId(), queryKey)
            .or(() ->
                isAction
                    ? tables.fillCache(
                        frame.planId(),
                        queryKey,
                        formatSavedQuery(frame),
                        cachedSources,
                        translation.describeNullability(frame))
                    : Optional.empty());
    if (cache.isEmpty()) {
      return frame;
    }
    if (bypassChecks != null) {
      // The draw may later become an item of the frame's block.
      String query = formatSavedQuery(frame);
      bypassChecks.add(() -> checkCachedRows(frame, query, cache.get().getTableName()));
      return frame;
    }
    cachedSources.addAll(cache.get().getSourcesList());
    QueryBlock block =
        createSavedBlock(frame, cache.get().getTableName(), cache.get().getNullabilityList());
    block.setDrawListener(
        frame.planId(), () -> RandomDraws.recordCacheRead(session, frame.planId()));
    return frame.withBlock(block);
  }

  /**
   * After {@code unpersist}, a seeded draw reads a new copy of the rows, which gives them the
   * values that they had in the cache.
   */
  private Frame saveRowsOnDraw(Frame frame, String queryKey) {
    QueryBlock block = translation.createBlock(QueryBlock.Kind.CLOSED, frame.block());
    block.setDrawListener(
        frame.planId(),
        () ->
            setSavedRows(
                block,
                frame,
                tables.saveObservedRows(
                    /* planId= */ -1, "drawn " + queryKey, formatSavedQuery(frame), cachedSources),
                List.of()));
    return frame.withBlock(block);
  }

  /**
   * Saves {@code rows}, which derive from {@code relation}, and returns a block that reads only
   * them.
   */
  QueryBlock saveObservedRows(Frame rows, Relation relation, List<String> viewIds) {
    String tableName =
        tables.saveObservedRows(
            enclosingPlanId,
            computeQueryKey(rows, relation, viewIds),
            formatSavedQuery(rows),
            cachedSources);
    return createSavedBlock(rows, tableName, translation.describeNullability(rows))
        .requireSavedRows();
  }

  /** Returns the operators whose input is being translated, up to the nearest one with a cache. */
  List<Relation> listEnclosingOperators() {
    return List.copyOf(enclosingOperators.subList(enclosingCacheIndex, enclosingOperators.size()));
  }

  /**
   * Runs {@code translator} without the caches of {@code planIds}. Adds a check to {@code checks}
   * for each, which refuses the action unless that cache has the rows that its DataFrame has now.
   */
  Frame bypassCaches(Set<Long> planIds, List<Runnable> checks, Supplier<Frame> translator) {
    Map<Long, List<Runnable>> previous = checksByBypassedId;
    checksByBypassedId = new HashMap<>(previous);
    planIds.forEach(planId -> checksByBypassedId.put(planId, checks));
    Frame frame = translator.get();
    checksByBypassedId = previous;
    return frame;
  }

  private void checkCachedRows(Frame frame, String savedQuery, String tableName) {
    String hash =
        IntStream.range(0, frame.attributes().size())
            .mapToObj(CacheTranslator::getSavedName)
            .collect(
                Collectors.joining(", ", "CAST(xxhash64(string(struct(", "))) AS DECIMAL(20, 0))"));
    String query =
        "SELECT coalesce(sum(hash) = 0, true) FROM (SELECT %1$s AS hash FROM (%2$s) UNION ALL SELECT -%1$s FROM %3$s)"
            .formatted(hash, savedQuery, SqlText.quoteName(tableName));
    if (!Boolean.TRUE.equals(
        translation.getRunner().fetchRows(query).getFirst().getFirst().value())) {
      throw Refusals.createUnsupported(
          "This action would draw other random values than an earlier one. Call cache() before the first action."
              + " Caching an input whose rows change, between two actions of one draw,");
    }
  }

  /** Identifies the rows of {@code relation}, whose translation is {@code frame}. */
  String computeQueryKey(Frame frame, Relation relation, List<String> viewIds) {
    return IdDigests.deriveId(
        List.of(
            Hashing.sha256().hashBytes(relation.toByteArray()).toString(),
            viewIds.toString(),
            frame.getNames().toString(),
            translation.getOptions().toString()));
  }

  private QueryBlock createSavedBlock(Frame frame, String tableName, List<String> nullability) {
    QueryBlock block = translation.createBlock(QueryBlock.Kind.CLOSED, frame.block());
    setSavedRows(block, frame, tableName, nullability);
    return block;
  }

  private void setSavedRows(
      QueryBlock block, Frame frame, String tableName, List<String> nullability) {
    Map<Column, String> savedNames = new LinkedHashMap<>();
    for (int index = 0; index < frame.attributes().size(); index++) {
      savedNames.putIfAbsent(
          frame.attributes().get(index).column(), formatSavedValue(index, nullability));
    }
    block.setSavedRows(SqlText.quoteName(tableName) + formatOrder(frame), savedNames);
  }

  private static String formatSavedQuery(Frame frame) {
    String columns =
        IntStream.range(0, frame.attributes().size())
            .mapToObj(index ->
                frame.attributes().get(index).column().sql() + " AS " + getSavedName(index))
            .collect(Collectors.joining(", "));
    return frame
        .block()
        .formatQuery(
            columns
                + (frame.block().isOrdered()
                    ? ", row_number() OVER (ORDER BY 0) AS " + ORDINAL
                    : ""),
            frame.getColumns());
  }

  private static String formatOrder(Frame frame) {
    return frame.block().isOrdered() ? " ORDER BY " + ORDINAL : "";
  }

  /** A table declares no nullability. */
  private static String formatSavedValue(int index, List<String> nullability) {
    return index < nullability.size()
        ? SqlText.declareNullability(getSavedName(index), nullability.get(index))
        : getSavedName(index);
  }

  private static String getSavedName(int index) {
    return "c" + index;
  }
}
