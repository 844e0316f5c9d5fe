package dev.waybill.testing.deploy;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.TestTools;
import java.util.ArrayList;
import java.util.List;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** The manifests of the Helm chart, for the release {@code night}. */
record RenderedChart(List<JsonObject> manifests) {
  static CommandProcess.Result runHelm(List<String> values) {
    List<String> command =
        new ArrayList<>(
            List.of(
                TestTools.requireProgram("helm").toString(),
                "template",
                "night",
                TestTools.getCheckoutDirectory().resolve("deploy/helm/waybill").toString(),
                "--namespace=default",
                "--kubeconfig=/dev/null"));
    values.forEach(value -> command.add("--set=" + value));
    try (var helm = new CommandProcess(new ProcessBuilder(command))) {
      return helm.waitForExit();
    }
  }

  static RenderedChart render(List<String> values) {
    List<JsonObject> manifests = new ArrayList<>();
    new Load(LoadSettings.builder().build())
        .loadAllFromString(runHelm(values).assertSuccess().output())
        .forEach(document -> manifests.add(new Gson().toJsonTree(document).getAsJsonObject()));
    return new RenderedChart(manifests);
  }

  static JsonElement getElement(JsonElement root, String path) {
    JsonElement element = root;
    for (String name : path.split("\\.", -1)) {
      element =
          element.isJsonArray()
              ? element.getAsJsonArray().get(Integer.parseInt(name))
              : element.getAsJsonObject().get(name);
    }
    return element;
  }

  static String getText(JsonElement root, String path) {
    return getElement(root, path).getAsString();
  }

  static List<JsonElement> getList(JsonElement root, String path) {
    return getElement(root, path).getAsJsonArray().asList();
  }

  JsonObject getManifest(String kind) {
    return manifests.stream()
        .filter(manifest -> getText(manifest, "kind").equals(kind))
        .findFirst()
        .orElseThrow();
  }
}
