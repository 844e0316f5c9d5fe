package dev.waybill.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses a request without a valid AWS Signature Version 4. It follows the specification and does
 * not use the SDK.
 */
final class SignatureFilter extends Filter {
  static final String ACCESS_KEY = "AKIDTEST";
  static final String SECRET_KEY = "test/secret";
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "AWS4-HMAC-SHA256 Credential="
              + ACCESS_KEY
              + "/(\\d{8}/eu-west-1/glue/aws4_request), SignedHeaders=((?:\\S+;)?host;\\S+), Signature=(\\w+)");

  volatile String sessionToken = "";

  @Override
  public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (hasValidSignature(exchange, body)) {
      exchange.setStreams(new ByteArrayInputStream(body), exchange.getResponseBody());
      chain.doFilter(exchange);
    } else {
      try (exchange) {
        exchange.sendResponseHeaders(403, -1);
      }
    }
  }

  @Override
  public String description() {
    return "SigV4";
  }

  private boolean hasValidSignature(HttpExchange exchange, byte[] body) {
    Headers headers = exchange.getRequestHeaders();
    Matcher parts = AUTHORIZATION.matcher(String.valueOf(headers.getFirst("Authorization")));
    if (!parts.matches()
        || !sessionToken.equals(Objects.toString(headers.getFirst("X-Amz-Security-Token"), ""))) {
      return false;
    }
    String request =
        String.join(
            "\n",
            exchange.getRequestMethod(),
            encodeText(exchange.getRequestURI().getRawPath()).replace("%2F", "/"),
            Stream.of(Objects.toString(exchange.getRequestURI().getRawQuery(), "").split("&", -1))
                .map(parameter ->
                    encodeText(URLDecoder.decode(parameter, UTF_8)).replaceFirst("%3D", "="))
                .sorted()
                .collect(joining("&")),
            Stream.of(parts.group(2).split(";", -1))
                .map(name -> name + ":" + headers.getFirst(name) + "\n")
                .collect(joining()),
            parts.group(2),
            Hashing.sha256().hashBytes(body).toString());
    byte[] key = ("AWS4" + SECRET_KEY).getBytes(UTF_8);
    for (String scopePart : parts.group(1).split("/", -1)) {
      key = Hashing.hmacSha256(key).hashString(scopePart, UTF_8).asBytes();
    }
    String signedText =
        String.join(
            "\n",
            "AWS4-HMAC-SHA256",
            headers.getFirst("X-Amz-Date"),
            parts.group(1),
            Hashing.sha256().hashString(request, UTF_8).toString());
    return Hashing.hmacSha256(key).hashString(signedText, UTF_8).toString().equals(parts.group(3));
  }

  private static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
