package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.waybill.common.error.WaybillException;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.CollectMetrics;
import org.apache.spark.connect.proto.Relation;

/**
 * Translates {@code observe}. An action saves the input, so that it reads the same rows as the
 * metrics. The saved rows also have the dropped columns and file names that a later operator
 * mentions.
 */
record ObservationTranslator(Translation translation) {
  /** A hidden attribute with the SQL as its name has the saved value of each. */
  private static final List<String> FILE_EXPRESSIONS =
      List.of("input_file_name()", "_metadata.file_path", "_metadata.file_name");

  /** Returns the saved value of {@code sql}, if an earlier {@code observe} has one. */
  static Optional<Term> findFileValue(Scope scope, String sql) {
    return Scope.findAttribute(FILE_EXPRESSIONS.contains(sql) ? scope.getHidden() : List.of(), sql)
        .map(saved -> Term.compose(saved.column().sql(), sql, List.of(Term.ofAttribute(saved))));
  }

  Frame translateObservation(CollectMetrics observation) {
    List<String> viewIds = translation.getViews().getExpandedIds();
    int viewCount = viewIds.size();
    Frame input = translation.translateRelation(observation.getInput());
    input = input.derive(input.block(), input.attributes());
    if (translation.isAction()) {
      input = saveRows(input, observation.getInput(), viewIds.subList(viewCount, viewIds.size()));
    }
    Frame metrics =
        new AggregateTranslator(translation).aggregateAllRows(input, observation.getMetricsList());
    if (translation.isAction()) {
      translation
          .getRunner()
          .getObservations()
          .computeMetrics(observation.getName(), metrics.formatNamedQuery());
    }
    return input;
  }

  private Frame saveRows(Frame frame, Relation relation, List<String> viewIds) {
    List<Relation> laterOperators = translation.getCaches().listEnclosingOperators();
    String predicates =
        formatExpressions(
            Lists.filter(laterOperators, operator -> operator.hasFilter() || operator.hasSort()));
    List<Attribute> dropped =
        Lists.filter(
            translation.createScope(frame).withDropped().listVisibleAttributes(),
            attribute -> containsWord(predicates, attribute.name()));
    List<Term> terms =
        Stream.of(frame.attributes(), frame.hidden(), dropped)
            .flatMap(List::stream)
            .distinct()
            .map(Term::ofAttribute)
            .toList();
    String expressions = formatExpressions(laterOperators);
    List<Term> fileValues =
        FILE_EXPRESSIONS.stream()
            .filter(sql -> containsWord(expressions, sql.replace("()", "")))
            .filter(sql -> findFileValue(translation.createScope(frame), sql).isEmpty())
            .map(sql -> Term.compose(sql, sql, List.of()))
            .filter(value -> isValid(frame, value))
            .toList();
    Frame rows =
        translation.projectTerms(
            translation.getSorter().retainFileOrder(frame),
            concatenate(
                terms.isEmpty() ? List.of(Term.compose("1", "1", List.of())) : terms, fileValues));
    return frame
        .withBlock(translation.getCaches().saveObservedRows(rows, relation, viewIds))
        .withHidden(
            concatenate(
                frame.hidden(),
                rows.attributes()
                    .subList(
                        rows.attributes().size() - fileValues.size(), rows.attributes().size())));
  }

  /** The later operator may have its file names from another input. */
  private boolean isValid(Frame frame, Term value) {
    try {
      var _ = translation.describeItems(frame.block(), value.sql(), Set.of());
      return true;
    } catch (WaybillException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      return false;
    }
  }

  private static boolean containsWord(String text, String word) {
    return Pattern.compile("(?iu)(?<!\\w)" + Pattern.quote(word) + "(?!\\w)").matcher(text).find();
  }

  private static String formatExpressions(List<Relation> operators) {
    return operators.stream()
        .flatMap(operator ->
            Stream.<List<? extends Message>>of(
                List.of(operator.getFilter().getCondition()),
                operator.getSort().getOrderList(),
                operator.getProject().getExpressionsList(),
                operator.getWithColumns().getAliasesList(),
                operator.getAggregate().getGroupingExpressionsList(),
                operator.getAggregate().getAggregateExpressionsList()))
        .flatMap(List::stream)
        .map(TextFormat.printer().escapingNonAscii(false)::printToString)
        .collect(Collectors.joining());
  }
}
