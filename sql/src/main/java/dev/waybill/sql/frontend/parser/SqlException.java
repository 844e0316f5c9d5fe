package dev.waybill.sql.frontend.parser;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** An error whose message starts with its line and column in the SQL text. */
public final class SqlException extends WaybillException {
  private static final long serialVersionUID = 1;

  public SqlException(ErrorCode code, Token position, String message) {
    this(code, position, message, null);
  }

  private SqlException(ErrorCode code, Token position, String message, @Nullable Throwable cause) {
    super(
        code,
        "line %d, column %d: %s"
            .formatted(position.getLine(), position.getCharPositionInLine() + 1, message),
        cause);
  }

  public static SqlException createInvalid(ParserRuleContext syntax, String message) {
    return new SqlException(ErrorCode.INVALID_QUERY, syntax.getStart(), message);
  }

  public static SqlException createUnsupported(ParserRuleContext syntax, String feature) {
    return createUnsupported(syntax.getStart(), feature);
  }

  static SqlException createUnsupported(Token position, String feature) {
    return new SqlException(ErrorCode.UNSUPPORTED_FEATURE, position, feature + " is not supported");
  }

  /** Runs {@code action} and adds the position of {@code syntax} to an error that has none. */
  public static <T> T attachPosition(ParserRuleContext syntax, Supplier<T> action) {
    try {
      return action.get();
    } catch (SqlException e) {
      throw e;
    } catch (WaybillException e) {
      throw new SqlException(e.getCode(), syntax.getStart(), e.getMessage(), e);
    }
  }

  public static String removePositions(String message) {
    return message.replaceAll("line \\d+, column \\d+: ", "");
  }
}
