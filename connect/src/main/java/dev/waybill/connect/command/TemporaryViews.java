package dev.waybill.connect.command;

import dev.waybill.connect.relation.Translation;
import dev.waybill.connect.relation.ViewResolver;
import dev.waybill.connect.session.CachedTables;
import dev.waybill.connect.session.Messages;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.session.ViewRecord;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StorageLevel;

/** Creates and drops the temporary views of a session. */
record TemporaryViews(StatementRunner runner) {
  static final String GLOBAL_PREFIX = "global_temp.";

  private static final StorageLevel DEFAULT_LEVEL =
      StorageLevel.newBuilder()
          .setUseDisk(true)
          .setUseMemory(true)
          .setDeserialized(true)
          .setReplication(1)
          .build();

  boolean hasView(String name) {
    return runner.getSession().getRecord().containsViewIds(getKey(name));
  }

  /** The view of a DataFrame keeps the views that it reads, even if it replaces one of them. */
  void createView(String name, Relation relation, boolean replaces, boolean isSql) {
    Session session = runner.getSession();
    if (session.hasAppliedOperation(runner.getOperationId())) {
      return;
    }
    var translation = Translation.forAnalysis(runner);
    var _ = translation.describeFrame(translation.translateRelation(relation));
    String key = getKey(name);
    Map<String, String> referencedIds = translation.getViews().getReferencedIds();
    if (!replaces && hasView(name)) {
      throw Refusals.createInvalid(
          "TEMP_TABLE_OR_VIEW_ALREADY_EXISTS",
          "The temporary view %s already exists".formatted(name));
    } else if (isSql && referencedIds.containsKey(key)) {
      throw Refusals.createInvalid(
          "RECURSIVE_VIEW", "The view %s would reference itself".formatted(name));
    }
    String viewId =
        session.putObject(
            ViewRecord.newBuilder()
                .setRelation(relation)
                .setResolvesCurrentViews(isSql)
                .putAllViewIds(referencedIds)
                .build()
                .toByteArray());
    session.applyOperation(runner.getOperationId(), record -> record.putViewIds(key, viewId));
  }

  /** Returns whether this operation has dropped the view. */
  boolean dropView(String name) {
    if (hasView(name)) {
      runner
          .getSession()
          .applyOperation(runner.getOperationId(), record -> record.removeViewIds(getKey(name)));
    }
    return runner.getSession().hasAppliedOperation(runner.getOperationId());
  }

  /** Has no effect on a table, whose files the workers cache anyway. */
  void cacheView(String name) {
    findPlanId(name)
        .ifPresent(planId -> new CachedTables(runner).persistPlan(planId, DEFAULT_LEVEL));
  }

  void uncacheView(String name) {
    new CachedTables(runner).unpersistPlans(findPlanId(name).stream().toList());
  }

  boolean isCached(String name) {
    return findPlanId(name).flatMap(new CachedTables(runner)::findCache).isPresent();
  }

  private Optional<Long> findPlanId(String name) {
    Session session = runner.getSession();
    return Optional.ofNullable(session.getRecord().getViewIdsMap().get(getKey(name)))
        .map(viewId ->
            Messages.parseMessage(ViewRecord.parser(), session.readObject(viewId))
                .getRelation()
                .getCommon()
                .getPlanId());
  }

  private static String getKey(String name) {
    return ViewResolver.getKey(SqlText.splitName(name));
  }
}
