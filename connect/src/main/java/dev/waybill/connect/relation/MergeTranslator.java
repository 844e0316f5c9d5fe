package dev.waybill.connect.relation;

import com.google.common.base.Joiner;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.rewrite.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.MergeAction;
import org.apache.spark.connect.proto.MergeIntoTableCommand;

/** Translates {@code DataFrame.mergeInto} to MERGE. */
public record MergeTranslator(Translation translation) {
  public String translateMerge(MergeIntoTableCommand merge) {
    if (merge.getWithSchemaEvolution()) {
      throw Refusals.createUnsupported("MERGE with schema evolution");
    }
    Frame source = translation.translateRelation(merge.getSourceTablePlan());
    Frame table = new SourceTranslator(translation).readTable(merge.getTargetTableName());
    String alias = translation.createColumn("target").sql();
    Frame target =
        Frame.create(
            table.block(),
            Lists.map(
                table.attributes(),
                attribute ->
                    attribute.withColumn(
                        new Column(alias + "." + SqlText.quoteName(attribute.name())))),
            List.of());
    ExpressionTranslator both = translation.createTranslator(target, source);
    return "MERGE INTO %s AS %s USING (%s) AS source ON %s%s%s%s"
        .formatted(
            SqlText.quoteTableName(merge.getTargetTableName()),
            alias,
            source.formatQuery(),
            both.translateTerm(merge.getMergeCondition()).sql(),
            formatActions("MATCHED", merge.getMatchActionsList(), both, target, source),
            formatActions(
                "NOT MATCHED",
                merge.getNotMatchedActionsList(),
                translation.createTranslator(source),
                target,
                source),
            formatActions(
                "NOT MATCHED BY SOURCE",
                merge.getNotMatchedBySourceActionsList(),
                translation.createTranslator(target),
                target,
                source));
  }

  private String formatActions(
      String kind,
      List<Expression> actions,
      ExpressionTranslator expressions,
      Frame target,
      Frame source) {
    var text = new StringBuilder();
    for (MergeAction action : Lists.map(actions, Expression::getMergeAction)) {
      Map<String, String> values = new LinkedHashMap<>();
      if (action.getActionType().name().endsWith("_STAR")) {
        target
            .getNames()
            .forEach(name ->
                values.put(
                    SqlText.quoteName(name),
                    translation.createTranslator(source).resolveName(List.of(name)).sql()));
      }
      for (MergeAction.Assignment assignment : action.getAssignmentsList()) {
        Attribute column =
            translation.createTranslator(target).translateTerm(assignment.getKey()).attribute();
        if (column == null) {
          throw Refusals.createUnsupported("An assignment to something other than a whole column");
        }
        values.put(
            SqlText.quoteName(column.name()),
            expressions.translateTerm(assignment.getValue()).sql());
      }
      text.append(" WHEN ")
          .append(kind)
          .append(
              action.hasCondition()
                  ? " AND " + expressions.translateTerm(action.getCondition()).sql()
                  : "")
          .append(" THEN ");
      text.append(
          switch (action.getActionType()) {
            case ACTION_TYPE_DELETE -> "DELETE";
            case ACTION_TYPE_INSERT, ACTION_TYPE_INSERT_STAR ->
                "INSERT (%s) VALUES (%s)"
                    .formatted(
                        String.join(", ", values.keySet()), String.join(", ", values.values()));
            case ACTION_TYPE_UPDATE, ACTION_TYPE_UPDATE_STAR ->
                "UPDATE SET " + Joiner.on(", ").withKeyValueSeparator(" = ").join(values);
            case ACTION_TYPE_INVALID, UNRECOGNIZED ->
                throw Refusals.createUnsupported("This MERGE action");
          });
    }
    return text.toString();
  }
}
