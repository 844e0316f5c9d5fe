package dev.waybill.benchmark.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The first line of a request or response, and its headers by lower-case name. */
record HttpHead(String line, Map<String, String> headers) {
  static HttpHead ofRequest(String method, String path, Map<String, String> headers) {
    String target = "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(path);
    return new HttpHead(method + " " + target + " HTTP/1.1", headers);
  }

  String getMethod() {
    return line.substring(0, line.indexOf(' '));
  }

  int getStatus() {
    return Integer.parseInt(line.split(" ", 3)[1]);
  }

  /** Returns the bucket and the key. */
  String getPath() {
    return getUri().getPath().substring(1);
  }

  Map<String, String> parseParameters() {
    Map<String, String> parameters = new HashMap<>();
    String query = getUri().getRawQuery();
    for (String pair : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      parameters.put(parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
    }
    return parameters;
  }

  long getContentLength() {
    return Long.parseLong(headers.getOrDefault("content-length", "0"));
  }

  boolean isRead() {
    return getMethod().equals("GET") || getMethod().equals("HEAD");
  }

  String formatText() {
    var text = new StringBuilder(line).append("\r\n");
    headers.forEach((name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
    return text.append("\r\n").toString();
  }

  private URI getUri() {
    return URI.create(line.split(" ", 3)[1]);
  }
}
