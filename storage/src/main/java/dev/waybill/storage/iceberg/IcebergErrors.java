package dev.waybill.storage.iceberg;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchWarehouseException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.exceptions.RESTException;

/** Gives the failures of the Iceberg library an error code. */
public final class IcebergErrors {
  private IcebergErrors() {}

  /** Returns the result of {@code read}. An error message names {@code subject}. */
  public static <T> T runRead(String subject, Supplier<T> read) {
    try {
      return read.get();
    } catch (RuntimeException e) {
      throw translateFailure("Cannot read " + subject, e);
    }
  }

  /** Returns whether the catalog refused the token of a request. */
  static boolean isAuthenticationFailure(RuntimeException failure) {
    return failure instanceof NotAuthorizedException || hasStatus(failure, "419");
  }

  /** A status without an exception class appears only in the library's message. */
  private static boolean hasStatus(RuntimeException failure, String statusPattern) {
    return Pattern.compile("\\(code: " + statusPattern + ",")
        .matcher(String.valueOf(failure.getMessage()))
        .find();
  }

  public static WaybillException translateFailure(String context, RuntimeException failure) {
    Throwable rootCause = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof WaybillException known) {
        return known;
      }
      rootCause = cause;
    }
    ErrorCode code =
        switch (failure) {
          case NotAuthorizedException _, ForbiddenException _ -> ErrorCode.PERMISSION_DENIED;
          case BadRequestException _, NoSuchWarehouseException _ -> ErrorCode.INVALID_ARGUMENT;
          case NoSuchNamespaceException _ -> ErrorCode.TABLE_NOT_FOUND;
          case AlreadyExistsException _ -> ErrorCode.TABLE_ALREADY_EXISTS;
          case NotFoundException _ -> ErrorCode.INPUT_CHANGED;
          case RESTException _ when hasStatus(failure, "40[56]") -> ErrorCode.UNSUPPORTED_FEATURE;
          case RESTException _ when hasStatus(failure, "(?!408|419|425|429)4..") ->
              ErrorCode.INVALID_ARGUMENT;
          case RESTException _ -> ErrorCode.STORE_UNAVAILABLE;
          case UnsupportedOperationException _ -> ErrorCode.UNSUPPORTED_FEATURE;
          default -> ErrorCode.CORRUPT_FILE;
        };
    String detail = failure.getCause() == null ? "" : " (" + rootCause + ")";
    return new WaybillException(code, context + ": " + failure.getMessage() + detail, failure);
  }
}
