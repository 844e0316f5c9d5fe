package dev.waybill.coordinator.planning;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.function.FunctionRegistry;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.cost.FilePruner;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes digests of the rows that a statement reads from its inputs, which do not depend on their
 * files or their order. They cover all columns of the rows that satisfy the conditions by which it
 * selects files.
 */
final class RowDigestQueries {
  /** A row per scan has the input's name, its columns, its row count and the sum of row hashes. */
  private static final List<Field> FIELDS =
      Stream.of("input", "columns", "row_count", "hash_sum")
          .map(name -> new Field(name, Type.VARCHAR))
          .toList();

  private RowDigestQueries() {}

  /** Returns the query of the digests of the inputs of {@code statement} with these names. */
  static AnalyzedStatement.Query createQuery(
      AnalyzedStatement.Query statement, Set<String> inputNames, QuerySettings settings) {
    PlanNode plan = ReadDigests.normalizePlan(statement, settings);
    var allocator = new ColumnAllocator(plan);
    List<Type> types = Lists.map(FIELDS, Field::type);
    List<PlanNode> branches = new ArrayList<>();
    branches.add(new ConstantRows(List.of(), allocator.createColumns(types)));
    Map<String, TableSnapshot> tables = new HashMap<>();
    ReadDigests.visitScans(
        plan,
        List.of(),
        (scan, conjuncts) -> {
          if (inputNames.contains(scan.tableName().toLowerCase(Locale.ROOT))) {
            TableSnapshot table = Objects.requireNonNull(statement.tables().get(scan.tableName()));
            tables.put(scan.tableName(), table);
            branches.add(
                allocator.copyPlan(
                    aggregateRows(
                        addUnusedColumns(scan, table, allocator),
                        Lists.filter(
                            conjuncts, conjunct -> FilePruner.selectsFiles(scan, conjunct, table)),
                        allocator)));
          }
        });
    return new AnalyzedStatement.Query(
        new Union(branches, allocator.createColumns(types)), FIELDS, tables);
  }

  /** Returns the digest of each of {@code inputNames}, given the result files of that query. */
  static Map<String, String> readDigests(List<String> resultUris, Set<String> inputNames) {
    List<Type> types = Lists.map(FIELDS, Field::type);
    SetMultimap<Object, String> scansByInput = HashMultimap.create();
    ParquetFiles.readBatches(
        resultUris,
        batch ->
            Values.getRows(types, batch)
                .forEach(row -> scansByInput.put(String.valueOf(row.getFirst()), row.toString())));
    return Maps.toMap(
        inputNames, name -> IdDigests.deriveId(scansByInput.get(name).stream().sorted().toList()));
  }

  private static Scan addUnusedColumns(Scan scan, TableSnapshot table, ColumnAllocator allocator) {
    List<String> names = new ArrayList<>(scan.columnNames());
    List<Column> outputs = new ArrayList<>(scan.outputs());
    for (Field field : table.getFields()) {
      if (!names.contains(field.name())) {
        names.add(field.name());
        outputs.add(allocator.createColumn(field.type()));
      }
    }
    return scan.withColumns(names, outputs);
  }

  private static PlanNode aggregateRows(
      Scan scan, List<Expression> conjuncts, ColumnAllocator allocator) {
    // Random values derive from the position, which is not part of a row.
    List<Field> fields =
        scan.getFields().stream()
            .filter(field -> !field.name().equals(Scan.ROW_POSITION_COLUMN))
            .sorted(Comparator.comparing(Field::name))
            .toList();
    List<Expression> values = new ArrayList<>(Lists.map(fields, scan::getOutput));
    for (Field field : fields) {
      // HASH equates -0.0 with 0.0, and 1 month with 30 days. Their texts differ.
      if (field.type().containsType(type -> type.isFloatingPoint() || type.isInterval())) {
        values.add(SpecialForms.createCast(scan.getOutput(field), Type.VARCHAR));
      }
    }
    values.add(Literal.of(Type.BIGINT, 0L));
    Column hash = allocator.createColumn(Type.BIGINT);
    List<AggregateCall> calls =
        Lists.map(
            List.of(AggregateHandle.COUNT, AggregateHandle.SUM),
            function -> Aggregates.createResultMerge(function, hash, allocator));
    var totals =
        new Aggregate(
            new Project(
                PlanNodes.createFilter(scan, conjuncts),
                List.of(FunctionRegistry.resolveCall(CoreFunction.HASH, values)),
                List.of(hash)),
            Aggregate.Step.SINGLE,
            List.of(),
            calls);
    List<Expression> row = new ArrayList<>();
    row.add(Literal.of(Type.VARCHAR, scan.tableName().toLowerCase(Locale.ROOT)));
    row.add(Literal.of(Type.VARCHAR, fields.toString()));
    totals.outputs().forEach(total -> row.add(SpecialForms.createCast(total, Type.VARCHAR)));
    return new Project(totals, row, allocator.createColumns(Lists.map(FIELDS, Field::type)));
  }
}
