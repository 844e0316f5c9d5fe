package dev.waybill.connect.command;

import dev.waybill.connect.relation.Translation;
import dev.waybill.connect.relation.ViewResolver;
import dev.waybill.connect.session.Session;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.session.ViewRecord;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import java.util.Map;
import org.apache.spark.connect.proto.Relation;

/** Creates and drops the temporary views of a session. */
record TemporaryViews(StatementRunner runner) {
  static final String GLOBAL_PREFIX = "global_temp.";

  boolean hasView(String name) {
    return runner.getSession().getRecord().containsViewIds(getKey(name));
  }

  /** The view of a DataFrame keeps the views that it reads, even if it replaces one of them. */
  void createView(String name, Relation relation, boolean replaces, boolean isSql) {
    Session session = runner.getSession();
    if (session.hasAppliedOperation(runner.getOperationId())) {
      return;
    }
    var translation = new Translation(runner);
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

  private static String getKey(String name) {
    return ViewResolver.getKey(SqlText.splitName(name));
  }
}
