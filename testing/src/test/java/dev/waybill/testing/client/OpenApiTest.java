package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.waybill.server.ClientSecret;
import dev.waybill.server.ListenerConfig;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.http.HttpApiServer;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestPorts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the served description with the server's endpoints and responses. */
class OpenApiTest {
  private final int port = TestPorts.allocatePort();
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<String> calledOperations = new ArrayList<>();
  private JsonObject document;

  @Test
  void describesEveryEndpointAndItsBodies(@TempDir Path directory) throws Exception {
    var config =
        new ListenerConfig(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            new ClientSecret("secret"),
            null);
    try (client;
        var cluster =
            new EmbeddedCluster(
                directory, Files.createDirectory(directory.resolve("data")), 1, 1, 512L << 20);
        var server =
            HttpApiServer.start(
                config, cluster.getService(), List.of(), new TableAccessPolicy(List.of()))) {
      document =
          JsonParser.parseString(sendRequest("GET", "/v1/openapi.json", "").body())
              .getAsJsonObject();
      String query =
          "{'sql': 'SELECT [:n] AS v', 'parameters': {'n': '1'}, 'parameter_types': {'n': 'BIGINT'}}";
      String run =
          "{'statements': [{'name': 'a', 'sql': 'CREATE TABLE t AS SELECT 1'}, {'name': 'b', 'sql': 'SELEC'}]}";
      callOperation("POST /v1/check", query);
      callOperation("POST /v1/describe", query);
      callOperation("POST /v1/runs/check", run);
      callOperation("PUT /v1/pools/{name}", "{'weight': 2}", "a");
      callOperation("PUT /v1/users/{name}", "{}", "a");
      callOperation("POST /v1/users/{name}/grants", "{'privilege': 'read', 'target': '*'}", "a");
      String tokenId =
          getText(
              callOperation("POST /v1/users/{name}/tokens", "{'lifetime': 60}", "a"), "token_id");
      String queryId = getText(callOperation("POST /v1/queries", query), "query_id");
      String submissionId = getText(callOperation("POST /v1/runs", run), "submission_id");
      // This order deletes last, and a token before its user.
      List<String> operations =
          document.getAsJsonObject("paths").entrySet().stream()
              .flatMap(path ->
                  path.getValue().getAsJsonObject().keySet().stream()
                      .map(method -> method.toUpperCase(Locale.ROOT) + " " + path.getKey()))
              .sorted(Comparator.reverseOrder())
              .toList();
      callOperation("GET /v1/queries/{id}", "", queryId);
      callOperation("GET /v1/runs/{id}", "", submissionId);
      for (String operation : operations) {
        if (!calledOperations.contains(operation)) {
          String id =
              operation.contains("/queries")
                  ? queryId
                  : operation.contains("/runs") ? submissionId : "a";
          callOperation(operation, "", id, operation.contains("/tokens") ? tokenId : "0");
        }
      }

      assertThat(server.listEndpoints())
          .filteredOn(endpoint -> endpoint.contains(" /v1/"))
          .allMatch(endpoint ->
              operations.stream()
                  .anyMatch(operation -> operation.replaceAll("\\{\\w+}", "0").matches(endpoint)));
    }
  }

  private JsonElement callOperation(String signature, String body, String... pathArguments)
      throws Exception {
    calledOperations.add(signature);
    String[] parts = signature.split(" ", 2);
    JsonObject operation =
        findMember(document, "paths", parts[1], parts[0].toLowerCase(Locale.ROOT));
    assertThat(operation.has("requestBody")).as(signature).isEqualTo(!body.isEmpty());
    if (!body.isEmpty()) {
      verifyValue(
          JsonParser.parseString(body),
          findMember(operation, "requestBody", "content", "application/json", "schema"),
          signature);
    }
    String path = parts[1].replaceAll("\\{\\w+}", "%s").formatted((Object[]) pathArguments);
    HttpResponse<String> response =
        sendRequest(parts[0], path + "?wait=1m&table=t", body.replace('\'', '"'));
    assertThat(response.statusCode()).as("%s: %s", signature, response.body()).isEqualTo(200);
    JsonObject content = findMember(operation, "responses", "200", "content");
    boolean isJson = response.headers().allValues("Content-Type").contains("application/json");
    assertThat(content.has("application/json")).as(signature).isEqualTo(isJson);
    if (!isJson) {
      return null;
    }
    JsonElement value = JsonParser.parseString(response.body());
    verifyValue(value, findMember(content, "application/json", "schema"), signature);
    return value;
  }

  private void verifyValue(JsonElement value, JsonObject schema, String location) {
    if (schema.has("$ref")) {
      verifyValue(
          value,
          findMember(document, getText(schema, "$ref").substring(2).split("/", -1)),
          location);
    } else if (schema.has("anyOf")) {
      verifyValue(
          value,
          schema.getAsJsonArray("anyOf").get(value.isJsonNull() ? 1 : 0).getAsJsonObject(),
          location);
    } else if (schema.has("properties")) {
      JsonObject properties = schema.getAsJsonObject("properties");
      assertThat(value.getAsJsonObject().keySet()).as(location).isSubsetOf(properties.keySet());
      assertThat(schema.getAsJsonArray("required"))
          .as(location)
          .allMatch(name -> value.getAsJsonObject().has(name.getAsString()));
      value
          .getAsJsonObject()
          .asMap()
          .forEach((name, member) ->
              verifyValue(member, properties.getAsJsonObject(name), location + "." + name));
    } else if (schema.has("items")) {
      value
          .getAsJsonArray()
          .forEach(item -> verifyValue(item, schema.getAsJsonObject("items"), location));
    } else {
      Map<String, String> patterns =
          Map.of(
              "null",
              "null",
              "boolean",
              "true|false",
              "integer",
              "-?\\d+",
              "number",
              "[-\\d.E]+",
              "string",
              "\".*",
              "object",
              "\\{.*");
      assertThat(value.toString()).as(location).matches(patterns.get(getText(schema, "type")));
    }
  }

  private HttpResponse<String> sendRequest(String method, String path, String body)
      throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("Authorization", "Bearer secret")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static JsonObject findMember(JsonObject root, String... names) {
    JsonObject member = root;
    for (String name : names) {
      member = member.getAsJsonObject(name);
    }
    return member;
  }

  private static String getText(JsonElement object, String name) {
    return object.getAsJsonObject().get(name).getAsString();
  }
}
