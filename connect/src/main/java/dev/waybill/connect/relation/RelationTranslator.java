package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.connect.session.Messages;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.Refusals;
import dev.waybill.sql.rewrite.Lists;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.spark.connect.proto.Deduplicate;
import org.apache.spark.connect.proto.Filter;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.Sample;
import org.apache.spark.connect.proto.Sort;
import org.apache.spark.connect.proto.SubqueryAlias;
import org.apache.spark.connect.proto.Tail;

/** Translates one operator of a DataFrame, after its inputs. */
record RelationTranslator(Translation translation) {
  Frame translateRelation(Relation relation) {
    var sources = new SourceTranslator(translation);
    var columns = new ColumnTranslator(translation);
    var aggregates = new AggregateTranslator(translation);
    var statistics = new StatisticsTranslator(translation);
    var missingValues = new MissingValueTranslator(translation);
    return switch (relation.getRelTypeCase()) {
      case READ -> sources.translateRead(relation.getRead());
      case RANGE -> sources.translateRange(relation.getRange());
      case UNRESOLVED_TABLE_VALUED_FUNCTION ->
          sources.translateTableFunction(relation.getUnresolvedTableValuedFunction());
      case SQL -> new StatementTranslator(translation, relation.getSql()).translateQuery();
      case LOCAL_RELATION ->
          new LocalRows(translation).translateRelation(relation.getLocalRelation());
      case CHUNKED_CACHED_LOCAL_RELATION ->
          new LocalRows(translation).translateChunks(relation.getChunkedCachedLocalRelation());
      case CACHED_REMOTE_RELATION ->
          translation.translateRelation(
              Messages.parseMessage(
                  Relation.parser(),
                  translation
                      .getRunner()
                      .getSession()
                      .readObject(relation.getCachedRemoteRelation().getRelationId())));
      case WITH_RELATIONS -> {
        translation.addReferences(relation.getWithRelations());
        yield skipOperator(relation.getWithRelations().getRoot());
      }
      case PROJECT -> columns.translateProject(relation.getProject());
      case WITH_COLUMNS -> columns.translateWithColumns(relation.getWithColumns());
      case WITH_COLUMNS_RENAMED -> columns.translateRenaming(relation.getWithColumnsRenamed());
      case TO_DF -> columns.translateNames(relation.getToDf());
      case TO_SCHEMA -> columns.translateSchema(relation.getToSchema());
      case DROP -> columns.translateDrop(relation.getDrop());
      case UNPIVOT -> columns.translateUnpivot(relation.getUnpivot());
      case SUBQUERY_ALIAS -> {
        SubqueryAlias alias = relation.getSubqueryAlias();
        yield translation
            .translateRelation(alias.getInput())
            .withQualifier(concatenate(alias.getQualifierList(), List.of(alias.getAlias())));
      }
      case FILTER -> translateFilter(relation.getFilter());
      case SORT -> translateSort(relation.getSort());
      case LIMIT ->
          translation.limitRows(
              translation.translateRelation(relation.getLimit().getInput()),
              relation.getLimit().getLimit());
      case OFFSET ->
          translation.addClause(
              translation.translateRelation(relation.getOffset().getInput()),
              "OFFSET " + relation.getOffset().getOffset(),
              List.of());
      case TAIL -> translateTail(relation.getTail());
      case SAMPLE -> translateSample(relation.getSample());
      case DEDUPLICATE -> translateDeduplicate(relation.getDeduplicate());
      case JOIN -> new JoinTranslator(translation).translateJoin(relation.getJoin());
      case LATERAL_JOIN ->
          new JoinTranslator(translation).translateLateralJoin(relation.getLateralJoin());
      case SET_OP ->
          new SetOperationTranslator(translation).translateOperation(relation.getSetOp());
      case AGGREGATE -> aggregates.translateAggregate(relation.getAggregate());
      case FILL_NA -> missingValues.translateFill(relation.getFillNa());
      case DROP_NA -> missingValues.translateDrop(relation.getDropNa());
      case REPLACE -> missingValues.translateReplace(relation.getReplace());
      case DESCRIBE -> statistics.translateDescribe(relation.getDescribe());
      case SUMMARY -> statistics.translateSummary(relation.getSummary());
      case COV -> statistics.translateCovariance(relation.getCov());
      case CORR -> statistics.translateCorrelation(relation.getCorr());
      case APPROX_QUANTILE -> statistics.translateQuantiles(relation.getApproxQuantile());
      case CROSSTAB -> statistics.translateCrosstab(relation.getCrosstab());
      case SAMPLE_BY -> statistics.translateStratifiedSample(relation.getSampleBy());
      case MAP_PARTITIONS ->
          new PythonTranslator(translation).translateMap(relation.getMapPartitions());
      case GROUP_MAP -> new PythonTranslator(translation).translateGroupMap(relation.getGroupMap());
      case CO_GROUP_MAP ->
          new PythonTranslator(translation).translateCoGroupMap(relation.getCoGroupMap());
      case COLLECT_METRICS ->
          new ObservationTranslator(translation).translateObservation(relation.getCollectMetrics());
      // As in Spark, it has no effect on a batch.
      case WITH_WATERMARK -> skipOperator(relation.getWithWatermark().getInput());
      case HINT -> skipOperator(relation.getHint().getInput());
      case REPARTITION -> skipOperator(relation.getRepartition().getInput());
      case REPARTITION_BY_EXPRESSION -> {
        Frame frame = skipOperator(relation.getRepartitionByExpression().getInput());
        var _ =
            new ExpressionTranslator(translation, translation.createScope(frame).withDropped())
                .translateTerms(relation.getRepartitionByExpression().getPartitionExprsList());
        yield frame;
      }
      default -> throw Refusals.createUnsupported(describeFeature(relation.getRelTypeCase()));
    };
  }

  private static String describeFeature(Relation.RelTypeCase kind) {
    return switch (kind) {
      case APPLY_IN_PANDAS_WITH_STATE -> "Structured Streaming";
      case ML_RELATION -> "Spark ML";
      case COMMON_INLINE_USER_DEFINED_TABLE_FUNCTION -> "A user-defined table function";
      case COMMON_INLINE_USER_DEFINED_DATA_SOURCE -> "A Python data source";

      case FREQ_ITEMS -> "DataFrame.freqItems";
      case TRANSPOSE -> "DataFrame.transpose";
      default -> "The relation " + kind;
    };
  }

  /** The planner chooses partitions and join methods, so their operators only have an id. */
  private Frame skipOperator(Relation input) {
    Frame frame = translation.translateRelation(input);
    return frame.derive(frame.block(), frame.attributes());
  }

  private ExpressionTranslator createPredicateTranslator(Frame input) {
    return new ExpressionTranslator(translation, translation.createScope(input).withDropped());
  }

  private Frame translateFilter(Filter filter) {
    Frame input = translation.translateRelation(filter.getInput());
    return translation.filterRows(
        input, createPredicateTranslator(input).translateTerm(filter.getCondition()));
  }

  private Frame translateSort(Sort sort) {
    Frame input = translation.translateRelation(sort.getInput());
    ExpressionTranslator expressions = createPredicateTranslator(input);
    List<FrameSorter.Key> keys =
        Lists.map(sort.getOrderList(), order -> FrameSorter.Key.ofOrder(expressions, order));
    return input.derive(
        translation.getSorter().sortStably(input, keys).block(), input.attributes());
  }

  private Frame translateTail(Tail tail) {
    Frame input = translation.translateRelation(tail.getInput());
    Constant rowCount =
        translation
            .getRunner()
            .fetchRows(input.block().formatQuery("count(*)", List.of()))
            .getFirst()
            .getFirst();
    long offset = Math.max(0, (Long) Objects.requireNonNull(rowCount.value()) - tail.getLimit());
    return translation.addClause(
        input, "LIMIT %d OFFSET %d".formatted(tail.getLimit(), offset), List.of());
  }

  /** The samples of {@code randomSplit} have one seed and adjacent ranges. */
  private Frame translateSample(Sample sample) {
    Frame input = translation.translateRelation(sample.getInput());
    if (sample.getWithReplacement()) {
      return new StatisticsTranslator(translation)
          .repeatRandomly(input, sample.getSeed(), sample.getUpperBound() - sample.getLowerBound());
    }
    String range =
        "%%s >= %sD AND %%s < %sD".formatted(sample.getLowerBound(), sample.getUpperBound());
    return new StatisticsTranslator(translation)
        .filterRandomly(input, sample.getSeed(), random -> random.applyTemplate(range));
  }

  private Frame translateDeduplicate(Deduplicate deduplicate) {
    if (deduplicate.getWithinWatermark()) {
      throw Refusals.createUnsupported("Structured Streaming");
    }
    Frame input = translation.translateRelation(deduplicate.getInput());
    Set<Column> keys =
        new LinkedHashSet<>(deduplicate.getAllColumnsAsKeys() ? input.getColumns() : List.of());
    for (String name : deduplicate.getColumnNamesList()) {
      List<Attribute> matches =
          Lists.filter(input.attributes(), attribute -> attribute.hasName(name));
      if (matches.isEmpty()) {
        throw translation.createScope(input).createUnresolvedError(List.of(name));
      }
      matches.forEach(attribute -> keys.add(attribute.column()));
    }
    if (keys.isEmpty()) {
      return translation.limitRows(input, 1);
    }
    // All columns take part, so that later operators cannot change which row of a key remains.
    Set<Column> columns = new LinkedHashSet<>(input.getColumns());
    FrameSorter sorter = translation.getSorter();
    if (!sorter.retainsOrder(input)) {
      return selectDistinctRows(input, keys, columns);
    }
    FrameSorter.NumberedRows rows = sorter.numberRows(input);
    columns.add(rows.ordinal().column());
    return sorter.sortRows(
        selectDistinctRows(sorter.sortRows(rows.frame(), List.of(rows.getKey())), keys, columns),
        List.of(rows.getKey()));
  }

  private Frame selectDistinctRows(Frame input, Set<Column> keys, Set<Column> columns) {
    return input.derive(
        translation.createBlock(QueryBlock.Kind.CLOSED, input.block()).setDistinct(keys, columns),
        input.attributes());
  }
}
