package dev.waybill.execution.join;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Join;
import java.util.List;

/** Assembles batches of given columns from probe rows, build rows or both. */
final class JoinedColumns {
  private final int columnCount;
  private final int markIndex;
  private final SideColumns probeSide;
  private final SideColumns buildSide;

  JoinedColumns(List<Column> columns, JoinLayout layout) {
    Join.Mark mark = layout.join.mark();
    columnCount = columns.size();
    markIndex = mark == null ? -1 : columns.indexOf(mark.output());
    probeSide = new SideColumns(columns, layout.probeColumns);
    buildSide = new SideColumns(columns, layout.buildColumns);
  }

  void setImmutableBuildRows(Batch build) {
    buildSide.setImmutableSource(build);
  }

  Batch gatherPairs(Batch probe, Batch build, RowPairs pairs) {
    var columns = new Vector[columnCount];
    if (pairs.isProbeAligned) {
      probeSide.referenceRows(probe, columns);
    } else {
      probeSide.gatherRows(probe, pairs.probeRows, pairs.count, columns);
    }
    buildSide.gatherRows(build, pairs.buildRows, pairs.count, columns);
    return new Batch(pairs.count, columns);
  }

  /** Extends each probe row by its build row, or by NULLs if it {@code isUnmatched}. */
  Batch extendProbeRows(Batch probe, Batch build, int[] buildRows, boolean[] isUnmatched) {
    var columns = new Vector[columnCount];
    probeSide.referenceRows(probe, columns);
    buildSide.gatherRows(build, buildRows, probe.rowCount(), columns);
    if (Selections.containsTrue(isUnmatched, probe.rowCount())) {
      buildSide.addNulls(isUnmatched, probe.rowCount(), columns);
    }
    return new Batch(probe.rowCount(), columns);
  }

  /** Returns the strictly ascending probe {@code rows}, with NULL build columns. */
  Batch gatherProbeRows(Batch probe, int[] rows, int count) {
    var columns = new Vector[columnCount];
    buildSide.fillNulls(columns);
    if (count == probe.rowCount()) {
      probeSide.referenceRows(probe, columns);
    } else {
      probeSide.gatherRows(probe, rows, count, columns);
    }
    return new Batch(count, columns);
  }

  /** Returns the build {@code rows}, with NULL probe columns. */
  Batch gatherBuildRows(Batch build, int[] rows, int count) {
    var columns = new Vector[columnCount];
    probeSide.fillNulls(columns);
    buildSide.gatherRows(build, rows, count, columns);
    return new Batch(count, columns);
  }

  Batch appendMarks(Batch probe, Vector marks) {
    var columns = new Vector[columnCount];
    probeSide.referenceRows(probe, columns);
    if (markIndex >= 0) {
      columns[markIndex] = marks;
    }
    return new Batch(probe.rowCount(), columns);
  }
}
