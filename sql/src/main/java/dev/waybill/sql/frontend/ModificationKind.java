package dev.waybill.sql.frontend;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.StatementParser;

/** How a modification depends on the rows of its table. */
public enum ModificationKind {
  /** DELETE, UPDATE or MERGE. */
  ROW_CHANGE,
  /** OPTIMIZE or VACUUM. */
  MAINTENANCE,
  OTHER;

  /** Throws if {@code sql} has a syntax error. */
  public static ModificationKind parseStatement(String sql, DialectOptions dialect) {
    if (!(StatementParser.parseStatement(sql, dialect) instanceof SqlParser.ModifyContext modify)) {
      return OTHER;
    }
    return switch (modify.modification()) {
      case SqlParser.DeleteContext _, SqlParser.UpdateContext _, SqlParser.MergeContext _ ->
          ROW_CHANGE;
      case SqlParser.OptimizeContext _, SqlParser.VacuumContext _ -> MAINTENANCE;
      default -> OTHER;
    };
  }
}
