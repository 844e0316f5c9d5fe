package dev.waybill.function.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.thread.Cancellation;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed LIKE pattern that matches UTF-8 bytes. */
public final class LikePattern {
  private static final int ANY_STRING = 256;
  private static final int ANY_CHARACTER = 257;

  /** Backtracking over more tokens checks for cancellation. */
  private static final int MAX_UNCHECKED_TOKEN_COUNT = 64;

  /** Each element is a byte value, {@link #ANY_STRING} or {@link #ANY_CHARACTER}. */
  private final int[] tokens;

  private LikePattern(int[] tokens) {
    this.tokens = tokens;
  }

  /** Returns null if {@code escape} has several characters or {@code pattern} ends with it. */
  public static @Nullable LikePattern parse(String pattern, String escape) {
    byte[] bytes = pattern.getBytes(UTF_8);
    byte[] escapeBytes = escape.getBytes(UTF_8);
    if (escapeBytes.length > 1) {
      return null;
    }
    int[] tokens = new int[bytes.length];
    int tokenCount = 0;
    for (int offset = 0; offset < bytes.length; offset++) {
      byte value = bytes[offset];
      if (escapeBytes.length == 0 || value != escapeBytes[0]) {
        tokens[tokenCount++] = value == '%' ? ANY_STRING : value == '_' ? ANY_CHARACTER : value;
      } else if (++offset < bytes.length) {
        tokens[tokenCount++] = bytes[offset];
      } else {
        return null;
      }
    }
    return new LikePattern(Arrays.copyOf(tokens, tokenCount));
  }

  public boolean matches(byte[] data, int start, int end) {
    int tokenIndex = 0;
    int offset = start;
    // Only the last % needs backtracking, because it can absorb whatever an earlier one could.
    int retryTokenIndex = -1;
    int retryOffset = start;
    while (offset < end) {
      int token = tokenIndex < tokens.length ? tokens[tokenIndex] : Integer.MAX_VALUE;
      tokenIndex++;
      if (token == data[offset]) {
        offset++;
      } else if (token == ANY_CHARACTER) {
        offset = Utf8.skipCodePoints(data, offset, end, 1);
      } else if (token == ANY_STRING) {
        if (tokenIndex == tokens.length) {
          return true;
        }
        retryTokenIndex = tokenIndex;
        retryOffset = offset;
      } else if (retryTokenIndex >= 0) {
        if (tokenIndex - retryTokenIndex > MAX_UNCHECKED_TOKEN_COUNT) {
          Cancellation.checkCurrent();
        }
        retryOffset = Utf8.skipCodePoints(data, retryOffset, end, 1);
        offset = retryOffset;
        tokenIndex = retryTokenIndex;
      } else {
        return false;
      }
    }
    while (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_STRING) {
      tokenIndex++;
    }
    return tokenIndex == tokens.length;
  }

  /**
   * Returns the bytes before, between and after the {@code %} wildcards, or no element if the
   * pattern has a {@code _} wildcard.
   */
  List<byte[]> splitSegments() {
    List<byte[]> segments = new ArrayList<>();
    var segment = new ByteArrayOutputStream();
    for (int token : tokens) {
      if (token == ANY_CHARACTER) {
        return List.of();
      } else if (token == ANY_STRING) {
        segments.add(segment.toByteArray());
        segment.reset();
      } else {
        segment.write(token);
      }
    }
    segments.add(segment.toByteArray());
    return List.copyOf(segments);
  }
}
