package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonScannerTest {
  private final Random random = new Random(1);

  /** Jackson parses each whole line for the expected values. */
  @Test
  void readsRandomMembersAsParserOfWholeRecordsDoes() throws IOException {
    for (int iteration = 0; iteration < 20; iteration++) {
      List<String> lines = Stream.generate(() -> createObject(2)).limit(600).toList();
      byte[] content = String.join(choose("\n", "\r\n", "\r", "\n \n", " "), lines).getBytes(UTF_8);
      var profile = new ColumnProfile();
      var reader =
          new JsonRecordReader(new ByteArrayInputStream(content), /* followsSpark= */ false);
      for (String _ : lines) {
        assertThat(reader.profileRecord(profile)).isTrue();
      }
      var record =
          new TextColumn(
              "",
              ValueFormat.OBJECT,
              profile.getChildren().entrySet().stream()
                  .map(child -> TextColumn.of(child.getKey(), child.getValue()))
                  .toList());
      List<ScannedField> fields = new ArrayList<>();
      record.children().forEach(column -> selectFields(column, column, List.of(), fields));
      VectorBuilder[] builders =
          fields.stream()
              .map(field -> VectorBuilder.create(field.type()))
              .toArray(VectorBuilder[]::new);
      var scanner = new JsonScanner(new ByteArrayInputStream(content), fields);

      for (int row = 0; row < lines.size(); row++) {
        assertThat(scanner.appendRecords(builders, 1)).isEqualTo(1);
        byte[] line = lines.get(row).getBytes(UTF_8);
        var members = (List<?>) new JsonValues().parseValue(record, line, 0, line.length);
        for (int index = 0; index < builders.length; index++) {
          ScannedField field = fields.get(index);
          Object expected =
              field.projectValue(members.get(record.children().indexOf(field.column())));
          assertThat(Values.getValue(field.type(), builders[index].build(), row))
              .as("%s %s of %s", field.column().name(), field.path(), lines.get(row))
              .isEqualTo(
                  Values.getValue(
                      field.type(),
                      Values.createVector(field.type(), Collections.singletonList(expected)),
                      0));
        }
      }
      assertThat(scanner.appendRecords(builders, 1)).isZero();
    }
  }

  /** A leading space keeps a line from the matcher, so that Jackson profiles it. */
  @Test
  void profilesMutatedLinesAsParserAloneDoes() throws IOException {
    List<String> examples =
        List.of(
            "{\"a\":12,\"b\":\"é x\",\"c\":{\"d\":[1.5,null],\"e\":true},\"f\":\"2024-02-29\"}",
            "{\"f\": null, \"c\": {\"d\": []}, \"g\": [{\"a\": -3}, {}], \"a\": 0}");
    String characters = "{}[]\",: \t\\abcdefg019.-nt";
    int errorCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      var line = new StringBuilder(examples.get(iteration % 2));
      for (int count = random.nextInt(3); count > 0; count--) {
        int index = random.nextInt(line.length());
        int position = random.nextInt(characters.length());
        line.replace(
            index,
            index + random.nextInt(2),
            characters.substring(position, position + random.nextInt(2)));
      }
      List<String> lines =
          List.of(examples.get(0), examples.get(1), examples.get(0), line.toString(), "{}");

      String actual = describeProfile(String.join("\n", lines));

      assertThat(actual).as("%s", line).isEqualTo(describeProfile(" " + String.join("\n ", lines)));
      errorCount += actual.startsWith("line") ? 1 : 0;
    }
    assertThat(errorCount).isBetween(2000, 15_000);
  }

  private static String describeProfile(String content) throws IOException {
    var profile = new ColumnProfile();
    var reader =
        new JsonRecordReader(
            new ByteArrayInputStream(content.getBytes(UTF_8)), /* followsSpark= */ false);
    int rowCount = 0;
    try {
      while (reader.profileRecord(profile)) {
        rowCount++;
      }
    } catch (RecordException e) {
      return "line " + e.getLineNumber() + ": " + e.getReason();
    }
    return rowCount + " " + new Gson().toJson(profile);
  }

  private void selectFields(
      TextColumn root, TextColumn column, List<String> path, List<ScannedField> fields) {
    if (random.nextInt(3) == 0) {
      fields.add(new ScannedField(root, path, column.getType()));
    }
    if (column.format() == ValueFormat.OBJECT) {
      for (TextColumn child : column.children()) {
        selectFields(
            root, child, Stream.concat(path.stream(), Stream.of(child.name())).toList(), fields);
      }
    } else if (column.format() == ValueFormat.ARRAY) {
      fields.add(
          new ScannedField(
              root,
              Stream.concat(path.stream(), Stream.of("k")).toList(),
              new ListType(Type.BIGINT)));
    }
  }

  private String createObject(int depth) {
    List<String> members = new ArrayList<>();
    addMember(
        members,
        choose("id", "\\u0069d"),
        () -> Long.toString(random.nextLong() >> random.nextInt(64)));
    addMember(
        members,
        "id2",
        () -> choose("-0", "-0.0", "1e3", "NaN", "12.50", "7", "" + random.nextDouble()));
    addMember(
        members,
        "é\\\"",
        () -> choose("\"\"", "\"null\"", "\"a\\\\\"", "\"}é,:{\"", "\"\\\"\\n]\""));
    addMember(
        members,
        "time",
        () -> choose("\"2024-02-29\"", "\"2024-02-29T01:02:03.5\"", "\"2024\\/2\\/3\""));
    addMember(members, "flag", () -> choose("true", "false"));
    addMember(members, "any", () -> choose("1.0", "\"x\"", "[1, \"]\", {\"a\": []}]", "{ }"));
    addMember(members, "list", () -> choose("[]", "[{\"k\": 1}, null, {}]"));
    if (depth > 0) {
      addMember(members, "child", () -> createObject(depth - 1));
    }
    if (random.nextInt(4) == 0) {
      Collections.shuffle(members, random);
    }
    return members.stream().collect(Collectors.joining(",", "{" + createSpace(), "}"));
  }

  private void addMember(List<String> members, String name, Supplier<String> value) {
    if (random.nextInt(8) > 0) {
      String text = random.nextInt(8) == 0 ? "null" : value.get();
      members.add(String.join(createSpace(), "", "\"" + name + "\"", ":", text, ""));
    }
  }

  private String createSpace() {
    return choose("", "", " ", "\t ");
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
