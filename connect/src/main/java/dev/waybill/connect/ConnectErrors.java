package dev.waybill.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.JsonParseException;
import com.google.protobuf.Any;
import com.google.rpc.ErrorInfo;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.connect.relation.Translation;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import io.grpc.stub.StreamObserver;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates failures to the statuses from which a client raises its exceptions. */
final class ConnectErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectErrors.class);
  private static final Pattern ERROR_CLASS = Pattern.compile("\\[([A-Z_.]+)] ");

  /** A client accepts 8 KiB of trailers, which hold the message in Base64 and percent-encoded. */
  private static final int MAX_MESSAGE_BYTES = 1500;

  private ConnectErrors() {}

  /**
   * Runs {@code action}, and ends the call with the error if it fails. Returns whether it
   * succeeded.
   */
  @CanIgnoreReturnValue
  static boolean reportFailure(StreamObserver<?> observer, Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException | StackOverflowError e) {
      observer.onError(ConnectErrors.translateFailure(e));
      return false;
    }
  }

  static StatusRuntimeException translateFailure(Throwable failure) {
    WaybillException error =
        switch (failure) {
          case StackOverflowError _ ->
              new WaybillException(ErrorCode.LIMIT_EXCEEDED, "The plan is nested too deeply");
          case IllegalArgumentException _, JsonParseException _ ->
              new WaybillException(
                  ErrorCode.INVALID_ARGUMENT, String.valueOf(failure.getMessage()));
          default -> WaybillException.from(failure);
        };
    ErrorCode code = error.getCode();
    if (code == ErrorCode.INTERNAL_ERROR) {
      LOGGER.error("A Spark Connect request failed", failure);
    }
    String message =
        code == ErrorCode.SYNTAX_ERROR || code == ErrorCode.PYTHON_ERROR
            ? error.getMessage()
            : Translation.cleanMessage(error.getMessage());
    Matcher named = ERROR_CLASS.matcher(message);
    boolean hasClass = named.lookingAt();
    String errorClass = hasClass ? named.group(1) : getErrorClass(code);
    ErrorInfo info =
        ErrorInfo.newBuilder()
            .setReason(code.name())
            .setDomain("waybill")
            .putMetadata("classes", "[\"" + getExceptionClass(code) + "\"]")
            .putMetadata("errorClass", errorClass)
            .build();
    return StatusProto.toStatusRuntimeException(
        com.google.rpc.Status.newBuilder()
            .setCode(getStatusCode(code).value())
            .setMessage(abbreviateMessage(hasClass ? message : "[" + errorClass + "] " + message))
            .addDetails(Any.pack(info))
            .build());
  }

  /** Keeps both ends, because a Python traceback ends with its exception. */
  private static String abbreviateMessage(String message) {
    byte[] text = message.getBytes(UTF_8);
    int endBytes = MAX_MESSAGE_BYTES / 2;
    return text.length <= MAX_MESSAGE_BYTES
        ? message
        : new String(text, 0, endBytes, UTF_8)
            + " ... "
            + new String(text, text.length - endBytes, endBytes, UTF_8);
  }

  /** A client repeats a call that is UNAVAILABLE. */
  private static Status.Code getStatusCode(ErrorCode code) {
    return switch (code) {
      case NOT_LEADER, COORDINATOR_UNAVAILABLE, STORE_UNAVAILABLE -> Status.Code.UNAVAILABLE;
      case UNAUTHENTICATED -> Status.Code.UNAUTHENTICATED;
      case PERMISSION_DENIED -> Status.Code.PERMISSION_DENIED;
      default -> Status.Code.INTERNAL;
    };
  }

  private static String getErrorClass(ErrorCode code) {
    return switch (code) {
      case SYNTAX_ERROR -> "PARSE_SYNTAX_ERROR";
      case TABLE_NOT_FOUND -> "TABLE_OR_VIEW_NOT_FOUND";
      case TABLE_ALREADY_EXISTS -> "TABLE_OR_VIEW_ALREADY_EXISTS";
      case INVALID_CAST -> "CAST_INVALID_INPUT";
      case NUMERIC_OVERFLOW -> "ARITHMETIC_OVERFLOW";
      case USER_ERROR -> "USER_RAISED_EXCEPTION";
      case CANCELED -> "OPERATION_CANCELED";
      default -> code.name();
    };
  }

  /** A refused feature is no AnalysisException, which jobs catch to test for a table or column. */
  private static String getExceptionClass(ErrorCode code) {
    return switch (code) {
      case SYNTAX_ERROR -> "org.apache.spark.sql.catalyst.parser.ParseException";
      case INVALID_QUERY, TABLE_NOT_FOUND, TABLE_ALREADY_EXISTS, SCHEMA_CONFLICT ->
          "org.apache.spark.sql.AnalysisException";
      case UNSUPPORTED_FEATURE -> "java.lang.UnsupportedOperationException";
      case INVALID_ARGUMENT -> "java.lang.IllegalArgumentException";
      case INVALID_SETTING -> "org.apache.spark.SparkNoSuchElementException";
      case PYTHON_ERROR -> "org.apache.spark.api.python.PythonException";
      case INVALID_CAST -> "java.lang.NumberFormatException";
      case NUMERIC_OVERFLOW -> "java.lang.ArithmeticException";
      case USER_ERROR, CARDINALITY_VIOLATION -> "org.apache.spark.SparkRuntimeException";
      default -> "org.apache.spark.SparkException";
    };
  }
}
