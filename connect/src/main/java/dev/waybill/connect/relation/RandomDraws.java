package dev.waybill.connect.relation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.SessionRecord;
import dev.waybill.connect.type.Refusals;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.Relation;

/**
 * The calls of seeded random functions in one operator. Their values depend on the columns that
 * reach them, and on whether the rows come from a cache. The session records both at the first
 * action. A later action reads no further cache, and is refused if they still differ.
 */
final class RandomDraws {
  private static final Pattern SEEDED_CALL =
      Pattern.compile(
          "(?i)\\b((randn?|random|uuid|repeatable)\\s*\\(\\s*[^\\s)]+|monotonically_increasing_id\\s*\\()");

  private record Draw(QueryBlock block, String call) {}

  private record Input(Relation relation, Frame frame) {}

  private final List<Draw> draws = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();

  /** Records the seeded calls in {@code sql}, which is part of {@code block}. */
  void addCalls(QueryBlock block, String sql) {
    SEEDED_CALL.matcher(sql).results().forEach(call -> draws.add(new Draw(block, call.group())));
  }

  void addInput(Relation relation, Frame frame) {
    inputs.add(new Input(relation, frame));
  }

  /**
   * Adds a check to each block that draws values for {@code relation}, which first runs {@code
   * cacheChecks}. The parts of a {@code randomSplit} share a record, because its key has only the
   * input and the seed.
   *
   * @return the DataFrames whose caches a draw would read, although its first action did not
   */
  Set<Long> addChecks(
      Translation translation,
      Relation relation,
      Frame frame,
      List<String> viewIds,
      List<Runnable> cacheChecks) {
    if (relation.hasSql()) {
      addCalls(frame.block(), relation.getSql().getQuery());
    }
    Input input =
        relation.hasSql() || inputs.isEmpty() ? new Input(relation, frame) : inputs.getFirst();
    Session session = translation.getRunner().getSession();
    Set<Long> laterCacheIds = new HashSet<>();
    for (Draw draw : draws) {
      // A call in the text of a subquery has no implicit operands, and has its own check.
      if (relation.hasSql() || draw.block().usesColumns(input.frame().getColumns())) {
        long key =
            computeHash(
                translation.getCaches().computeQueryKey(input.frame(), input.relation(), viewIds)
                    + relation.getRelTypeCase()
                    + (relation.getSample().getDeterministicOrder() ? "split" : "")
                    + draw.call());
        Set<Long> cacheIds = draw.block().collectCachedPlanIds();
        SessionRecord record = session.getRecord();
        cacheIds.stream()
            .filter(planId ->
                record.containsDrawInputs(key)
                    && !record.containsDrawInputs(computeCacheKey(key, planId)))
            .forEach(laterCacheIds::add);
        draw.block()
            .addInputCheck(description -> {
              cacheChecks.forEach(Runnable::run);
              checkInput(session, key, computeHash(description), cacheIds);
            });
      }
    }
    return laterCacheIds;
  }

  /** Returns whether a draw has read a cache of the DataFrame {@code planId}. */
  static boolean hasReadCache(Session session, long planId) {
    return session.getRecord().containsDrawInputs(computeCacheKey(planId));
  }

  static void recordCacheRead(Session session, long planId) {
    if (!hasReadCache(session, planId)) {
      session.updateRecord(record -> record.putDrawInputs(computeCacheKey(planId), 0));
    }
  }

  private static long computeCacheKey(long planId) {
    return computeHash("cache " + planId);
  }

  private static long computeCacheKey(long drawKey, long planId) {
    return computeHash(drawKey + " cache " + planId);
  }

  private static void checkInput(Session session, long key, long inputHash, Set<Long> cacheIds) {
    if (!session.getRecord().containsDrawInputs(key)) {
      session.updateRecord(record -> {
        if (!record.containsDrawInputs(key)) {
          record.putDrawInputs(key, inputHash);
          cacheIds.forEach(planId -> record.putDrawInputs(computeCacheKey(key, planId), 0));
        }
      });
    }
    if (session.getRecord().getDrawInputsOrThrow(key) != inputHash) {
      throw Refusals.createUnsupported(
          "This action could draw other random values than an earlier one with the same input and seed."
              + " Call checkpoint() on the input."
              + " Reading other dropped columns of the input than the first action");
    }
  }

  private static long computeHash(String text) {
    return Hashing.sha256().hashString(text, UTF_8).asLong();
  }
}
