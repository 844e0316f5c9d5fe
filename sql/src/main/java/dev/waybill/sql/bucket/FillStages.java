package dev.waybill.sql.bucket;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Creates the stages that put buckets into the workers' caches. */
public final class FillStages {
  private static final PlanStageId FIRST_ID = new PlanStageId(0);

  private FillStages() {}

  /** Returns a shuffle of the table of {@code consumer}, and the stage that caches its rows. */
  public static List<Stage> createStages(Scan consumer, StageOutput.Cache target) {
    PlanNode root = createRoot(consumer, target.layout());
    var read =
        new ShuffleRead(
            FIRST_ID,
            ShuffleRead.Mode.PARTITIONED,
            IntStream.range(0, root.outputs().size()).boxed().toList(),
            root.outputs());
    return List.of(
        createStage(FIRST_ID, root, new StageOutput.Buckets(target)),
        createStage(new PlanStageId(1), read, target));
  }

  /** Returns a stage that copies the entries of {@code target} from their holders. */
  public static Stage createCopyStage(StageOutput.Cache target) {
    return createStage(FIRST_ID, new ConstantRows(List.of(), List.of()), target);
  }

  private static Stage createStage(PlanStageId id, PlanNode root, StageOutput output) {
    return new Stage(id, root, output, List.of(), /* triggersReplan= */ false);
  }

  private static PlanNode createRoot(Scan consumer, BucketLayout layout) {
    var allocator = new ColumnAllocator();
    List<Column> columns = allocator.createColumns(Lists.map(layout.columns(), Field::type));
    Column position = allocator.createColumn(Type.BIGINT);
    Column fileIndex = allocator.createColumn(Type.BIGINT);
    var scan =
        new Scan(
            consumer.tableName(),
            consumer.table(),
            Lists.union(
                Lists.map(layout.columns(), Field::name), List.of(Scan.ROW_POSITION_COLUMN)),
            Lists.union(columns, List.of(position)));
    List<Expression> conjuncts =
        Lists.map(
            columns.subList(0, layout.dropsNullKeys() ? layout.keyCount() : 0),
            key -> Expressions.createNot(Expressions.createIsNull(key)));
    Expression division =
        FunctionRegistry.resolveCall(
            CoreFunction.INTEGER_DIVIDE,
            position,
            Literal.of(Type.BIGINT, 1L << Scan.ROW_INDEX_BITS));
    return PlanNodes.createProject(
        PlanNodes.createFilter(scan, conjuncts),
        Lists.union(columns, List.of(fileIndex)),
        Map.of(fileIndex, division));
  }
}
