package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Relation;

/**
 * Sorts rows. It also gives an operator over a few local rows the order that it has on Spark. No
 * SQL promises that order, but the tests of a job rely on it, and for such rows it costs nothing.
 */
final class FrameSorter {
  /** The 1-based position of a row in its input. */
  static final String ORDINAL = "row_number() OVER (ORDER BY 0)";

  /** Increases with the position of a row in the files of a path. */
  static final String FILE_POSITION = "monotonically_increasing_id()";

  /** Each retained order makes the plan deeper, and a loop can add hundreds of operators. */
  private static final int MAX_RETAINED_COUNT = 16;

  /** A value, and its direction as the suffix of an ORDER BY item. */
  record Key(Term value, String direction) {
    static Key ofOrder(ExpressionTranslator expressions, Expression.SortOrder order) {
      return new Key(
          expressions.translateTerm(order.getChild()), ExpressionTranslator.formatSortOrder(order));
    }
  }

  /** A frame whose block also has an {@code ordinal} that increases with each row. */
  record NumberedRows(Frame frame, Attribute ordinal) {
    Key getKey() {
      return new Key(Term.ofAttribute(ordinal), "");
    }
  }

  private final Translation translation;
  private List<Key> windowKeys = List.of();
  private int retainedCount;
  private boolean writesOneFile;

  FrameSorter(Translation translation) {
    this.translation = translation;
  }

  int getRetainedCount() {
    return retainedCount;
  }

  void setRetainedCount(int count) {
    retainedCount = count;
  }

  /** Returns whether the operator over {@code inputs} must produce Spark's order. */
  boolean retainsOrder(Frame... inputs) {
    return canRetainOrder(inputs) && retainedCount++ < MAX_RETAINED_COUNT;
  }

  /**
   * Returns whether a union must keep the order of and within its inputs, as for a total after
   * sorted rows.
   */
  boolean retainsUnionOrder(List<Frame> inputs) {
    QueryBlock first = inputs.getFirst().block();
    return retainsOrder(inputs.toArray(Frame[]::new))
        || ((writesOneFile || (first.isOrdered() && !first.hasFewLocalRows()))
            && !translation.isInSubquery()
            && retainedCount++ < MAX_RETAINED_COUNT);
  }

  /**
   * Translates the rows of a single output file, whose header and trailer are often inputs of a
   * union.
   */
  Frame translateFileRows(Relation relation) {
    writesOneFile = true;
    return retainFileOrder(translation.translateRelation(relation));
  }

  /** Sorts the rows of a path by their positions, if the action writes a single file. */
  Frame retainFileOrder(Frame frame) {
    if (!writesOneFile || !frame.block().hasFileOrder()) {
      return frame;
    }
    NumberedRows rows = numberRows(frame);
    return sortRows(rows.frame(), List.of(rows.getKey()));
  }

  /** Like {@link #retainsOrder}, but does not count the operator. */
  boolean canRetainOrder(Frame... inputs) {
    return !translation.isInSubquery()
        && retainedCount <= MAX_RETAINED_COUNT
        && Stream.of(inputs).allMatch(input -> input.block().hasFewLocalRows());
  }

  /** A few local rows with equal keys keep their order. */
  Frame sortStably(Frame input, List<Key> keys) {
    if (!retainsOrder(input)) {
      return sortRows(input, keys);
    }
    NumberedRows rows = numberRows(input);
    return sortRows(rows.frame(), concatenate(keys, List.of(rows.getKey())));
  }

  NumberedRows numberRows(Frame input) {
    Attribute ordinal = translation.createAttribute("ordinal");
    QueryBlock block =
        translation
            .createBlock(QueryBlock.Kind.CLOSED, input.block())
            .addItem(
                new QueryBlock.Item(
                    input.block().hasFileOrder() ? FILE_POSITION : ORDINAL,
                    List.of(ordinal.column()),
                    Set.of()));
    return new NumberedRows(input.withBlock(block), ordinal);
  }

  /** Each key becomes a column, because ORDER BY would read an integer as a position. */
  Frame sortRows(Frame input, List<Key> keys) {
    var projection = new Projection(translation, input);
    List<Term> items =
        Lists.map(
            keys,
            key ->
                Term.ofAttribute(projection.addTerm(key.value()))
                    .applyTemplate("%s" + key.direction()));
    Frame sorted =
        translation.addClause(
            projection.createFrame(input.attributes()), "ORDER BY " + Term.joinSql(items), items);
    return input.withBlock(sorted.block().markOrdered());
  }

  /** Notes the partition and sort keys of the latest window of a projection. */
  void setWindowKeys(List<Key> keys) {
    windowKeys = keys;
  }

  /** Returns {@code projection} in the order of its last window, if it has one. */
  Frame sortByWindow(Frame projection) {
    List<Key> keys = windowKeys;
    windowKeys = List.of();
    return keys.isEmpty() || !canRetainOrder(projection)
        ? projection
        : sortStably(projection, keys);
  }
}
