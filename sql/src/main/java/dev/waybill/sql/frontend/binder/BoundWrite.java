package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.stage.TableChange;
import dev.waybill.plan.stage.TableRows;
import org.jspecify.annotations.Nullable;

/**
 * A bound statement that writes a table.
 *
 * @param input null if the statement writes no file
 */
public record BoundWrite(String tableName, TableChange change, @Nullable Input input) {
  /** The query that feeds the table writer, and the layout of its rows. */
  public record Input(RootQueryBinder.BoundQuery query, TableRows rows) {}
}
