package dev.waybill.connect.relation;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StatApproxQuantile;
import org.apache.spark.connect.proto.StatCorr;
import org.apache.spark.connect.proto.StatCov;
import org.apache.spark.connect.proto.StatCrosstab;
import org.apache.spark.connect.proto.StatDescribe;
import org.apache.spark.connect.proto.StatSampleBy;
import org.apache.spark.connect.proto.StatSummary;

/** Translates {@code describe}, {@code summary} and the methods of {@code DataFrame.stat}. */
record StatisticsTranslator(Translation translation) {
  private static final int MAX_SAMPLE_FRACTION = 500;

  Frame translateDescribe(StatDescribe describe) {
    Frame input = translation.translateRelation(describe.getInput());
    return summarizeColumns(
        describe.getColsCount() == 0
            ? input
            : translation.projectTerms(input, resolveNames(input, describe.getColsList())),
        List.of("count", "mean", "stddev", "min", "max"));
  }

  Frame translateSummary(StatSummary summary) {
    return summarizeColumns(
        translation.translateRelation(summary.getInput()),
        summary.getStatisticsCount() > 0
            ? summary.getStatisticsList()
            : List.of("count", "mean", "stddev", "min", "25%", "50%", "75%", "max"));
  }

  Frame translateCovariance(StatCov covariance) {
    return aggregatePair(
        covariance.getInput(),
        "coalesce(covar_samp(%s), 0D)",
        "cov",
        List.of(covariance.getCol1(), covariance.getCol2()));
  }

  Frame translateCorrelation(StatCorr correlation) {
    return aggregatePair(
        correlation.getInput(),
        "coalesce(corr(%s), double('NaN'))",
        "corr",
        List.of(correlation.getCol1(), correlation.getCol2()));
  }

  Frame translateQuantiles(StatApproxQuantile quantiles) {
    Frame input = translation.translateRelation(quantiles.getInput());
    String probabilities =
        new Constant(new ListType(Type.DOUBLE), quantiles.getProbabilitiesList()).formatSql();
    List<Term> lists =
        Lists.map(
            resolveNames(input, quantiles.getColsList()),
            column ->
                column.applyTemplate(
                    "coalesce(percentile_approx(nanvl(double(%s), NULL), "
                        + probabilities
                        + "), array())"));
    return new AggregateTranslator(translation)
        .aggregateTerms(
            input,
            List.of(Term.compose("array(" + Term.joinSql(lists) + ")", "approx_quantile", lists)));
  }

  Frame translateCrosstab(StatCrosstab crosstab) {
    Frame input = translation.translateRelation(crosstab.getInput());
    List<Term> texts =
        Lists.map(
            resolveNames(input, List.of(crosstab.getCol1(), crosstab.getCol2())),
            column -> column.applyTemplate("coalesce(string(%s), 'null')"));
    var aggregates = new AggregateTranslator(translation);
    Frame counts =
        aggregates.pivotRows(
            input,
            List.of(
                SelectItem.of(
                    texts.getFirst().withName(crosstab.getCol1() + "_" + crosstab.getCol2()))),
            texts.getLast(),
            aggregates.fetchPivotValues(input, texts.getLast()),
            List.of(SelectItem.of(Term.compose("count(1)", "", List.of()))));
    List<Term> columns = new ArrayList<>(counts.getTerms());
    columns.subList(1, columns.size()).replaceAll(count -> count.applyTemplate("coalesce(%s, 0L)"));
    return translation.projectTerms(counts, columns);
  }

  Frame translateStratifiedSample(StatSampleBy sample) {
    Frame input = translation.translateRelation(sample.getInput());
    Term stratum = translation.createTranslator(input).translateTerm(sample.getCol());
    String branches =
        sample.getFractionsList().stream()
            .map(entry ->
                " WHEN %s <=> %s THEN %sD"
                    .formatted(
                        stratum.formatOperand(Term.Precedence.PRIMARY),
                        Constant.decodeLiteral(entry.getStratum()).formatSql(),
                        entry.getFraction()))
            .collect(Collectors.joining());
    return filterRandomly(
        input,
        sample.getSeed(),
        random ->
            Term.compose(
                random.sql() + " < CASE WHEN false THEN 0D" + branches + " END",
                "",
                List.of(random, stratum)));
  }

  /** Returns the rows for which {@code condition} holds, given a uniform value from 0 to 1. */
  Frame filterRandomly(Frame input, long seed, UnaryOperator<Term> condition) {
    var projection = new Projection(translation, input);
    Term random = addRandomValue(projection, input, seed);
    return translation.filterRows(
        projection.createFrame(input.attributes()), condition.apply(random));
  }

  /** Repeats each row a number of times that has a Poisson distribution with {@code mean}. */
  Frame repeatRandomly(Frame input, long seed, double mean) {
    if (!(mean >= 0 && mean <= MAX_SAMPLE_FRACTION)) {
      throw new WaybillException(
          ErrorCode.INVALID_ARGUMENT,
          "The fraction of a sample must be from 0 to %d, but is %s"
              .formatted(MAX_SAMPLE_FRACTION, mean));
    }
    List<Double> quantiles = new ArrayList<>();
    double probability = Math.exp(-mean);
    for (double sum = probability;
        quantiles.size() < mean || probability > 1e-17;
        sum += probability) {
      quantiles.add(sum);
      probability *= mean / quantiles.size();
    }
    var projection = new Projection(translation, input);
    Term copies =
        addRandomValue(projection, input, seed)
            .applyTemplate(
                "explode(filter("
                    + new Constant(new ListType(Type.DOUBLE), quantiles).formatSql()
                    + ", quantile -> quantile <= %s))");
    var _ =
        projection.addItem(
            new SelectItem(copies.withTrait(Term.Trait.GENERATOR, true), List.of("copy"), null));
    return projection.createFrame(input.attributes());
  }

  private static Term addRandomValue(Projection projection, Frame input, long seed) {
    return Term.ofAttribute(
        projection.addTerm(Term.compose("rand(" + seed + "L)", "random", input.getTerms())));
  }

  private List<Term> resolveNames(Frame input, List<String> names) {
    return Lists.map(
        names, name -> translation.createTranslator(input).resolveName(SqlText.splitName(name)));
  }

  /** As in Spark, NULL counts as 0. */
  private Frame aggregatePair(
      Relation relation, String template, String name, List<String> columnNames) {
    Frame input = translation.translateRelation(relation);
    List<Term> values =
        Lists.map(
            resolveNames(input, columnNames),
            column -> column.applyTemplate("coalesce(double(%s), 0D)"));
    return new AggregateTranslator(translation)
        .aggregateTerms(
            input, List.of(Term.compose(template.formatted(Term.joinSql(values)), name, values)));
  }

  /** Returns a row for each statistic, and a string column for each number or string. */
  private Frame summarizeColumns(Frame input, List<String> statistics) {
    List<Type> types = translation.describeAttributes(input);
    List<String> names = new ArrayList<>(List.of("summary"));
    List<Term> aggregates = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      Term column = Term.ofAttribute(input.attributes().get(index));
      Type type = types.get(index);
      if (type.equals(Type.VARCHAR) || (type.isNumeric() && !type.equals(Type.VOID))) {
        names.add(column.name());
        statistics.forEach(statistic ->
            aggregates.add(
                column.applyTemplate(
                    "string("
                        + formatStatistic(
                            statistic, type.isNumeric() ? "%s" : "try_cast(%s AS DOUBLE)")
                        + ")")));
      }
    }
    Frame totals = new AggregateTranslator(translation).aggregateTerms(input, aggregates);
    List<List<String>> rows =
        Lists.map(
            statistics,
            statistic ->
                new ArrayList<>(
                    List.of(SqlText.declareNullability(SqlText.quoteString(statistic), "?"))));
    for (int index = 0; index < aggregates.size(); index++) {
      rows.get(index % rows.size())
          .add(SqlText.declareNullability(totals.attributes().get(index).column().sql(), "?"));
    }
    var projection = new Projection(translation, totals);
    return projection
        .createFrame(projection.addRows(rows, totals.getTerms(), names))
        .withRole(Frame.Role.OPAQUE);
  }

  private static String formatStatistic(String statistic, String number) {
    return switch (Syntax.foldCase(statistic)) {
      case "count", "min", "max", "approx_count_distinct" -> statistic + "(%s)";
      case "count_distinct" -> "count(DISTINCT %s)";
      case "mean", "stddev" -> statistic + "(" + number + ")";
      case String text when text.matches("\\d+(\\.\\d+)?%") ->
          "percentile_approx("
              + number
              + ", "
              + Double.parseDouble(text.replace("%", "")) / 100
              + "D)";
      default ->
          throw Refusals.createInvalid(
              "UNRECOGNIZED_STATISTIC", "summary has no statistic " + statistic);
    };
  }
}
