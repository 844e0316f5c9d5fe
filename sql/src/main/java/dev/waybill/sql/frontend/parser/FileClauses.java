package dev.waybill.sql.frontend.parser;

import com.google.common.collect.ImmutableMap;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.BooleanLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComparisonContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.DelimitedOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FormatOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.InsertDirectoryContext;
import dev.waybill.sql.frontend.parser.SqlParser.ListLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.LocationOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.OptionsOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PropertiesOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.PropertyKeyContext;
import dev.waybill.sql.frontend.parser.SqlParser.RowDelimiterContext;
import dev.waybill.sql.frontend.parser.SqlParser.SerdeOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.StoredOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.StructLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.TablePropertyContext;
import dev.waybill.storage.table.PathTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * The path, format and options with which a statement refers to files. It needs no catalog.
 *
 * @param path empty for a table without a location
 * @param format in lower case. {@code hive} is Hive's delimited text, and {@code auto} any source
 *     table
 * @param options by lower-case name
 */
public record FileClauses(String path, String format, Map<String, String> options) {
  /**
   * The option of tables that Hive's clauses define. Their dynamic partitions are overwritten one
   * by one.
   */
  public static final String IS_HIVE_TABLE = "hive_table";

  /** The format of {@code read_csv}, which follows the rules of source tables. */
  public static final String PLAIN_CSV = "plain_csv";

  private static final Set<String> FORMATS =
      Set.of(
          "parquet", "csv", "json", "text", "avro", "orc", "delta", "iceberg", "binaryfile", "xml");
  private static final Map<String, String> FORMATS_BY_FUNCTION =
      Map.of(
          "read_files",
          "auto",
          "read_csv",
          PLAIN_CSV,
          "read_json",
          "plain_json",
          "read_parquet",
          "plain_parquet");

  /** Hive before 3.0 misspells {@code collection.delim}. */
  private static final Map<String, String> HIVE_PROPERTIES =
      ImmutableMap.<String, String>builder()
          .put("collection.delim", "itemsep")
          .put("colelction.delim", "itemsep")
          .put("mapkey.delim", "keysep")
          .putAll(
              Map.of(
                  "field.delim",
                  "sep",
                  "serialization.null.format",
                  "nullvalue",
                  "escape.delim",
                  "escaped by",
                  "line.delim",
                  "linesep",
                  "separatorchar",
                  "sep",
                  "quotechar",
                  "quote",
                  "escapechar",
                  "escape",
                  "skip.header.line.count",
                  "skip.header.line.count",
                  "skip.footer.line.count",
                  "skip.footer.line.count"))
          .buildOrThrow();

  /** Returns the files of a reference such as {@code parquet.`/data/t`}. */
  public static Optional<FileClauses> findPath(NameContext name) {
    List<String> parts = Syntax.getNameParts(name);
    String format = Syntax.foldCase(parts.getFirst());
    return parts.size() == 2 && FORMATS.contains(format) && parts.getLast().contains("/")
        ? Optional.of(new FileClauses(parts.getLast(), format, Map.of()))
        : Optional.empty();
  }

  /** Returns the files of a call of {@code read_files} or a similar function. */
  public static Optional<FileClauses> findPath(FunctionTableContext call) {
    String name = Syntax.getLowerCaseIdentifier(call.identifier());
    String format = FORMATS_BY_FUNCTION.get(name);
    if (format == null) {
      return Optional.empty();
    }
    List<ArgumentContext> arguments = Syntax.getArguments(call.arguments());
    Map<String, String> options = new TreeMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      ArgumentContext argument = arguments.get(index);
      if (argument.expression() == null) {
        throw SqlException.createInvalid(argument, "* is not an argument of " + name);
      }
      ParserRuleContext value = Syntax.unwrapExpression(argument.expression());
      String key =
          argument.label() == null ? "path" : Syntax.getLowerCaseIdentifier(argument.label());
      if (value instanceof ComparisonContext assignment
          && assignment.comparator().getText().equals("=")) {
        key = Syntax.getLowerCaseIdentifier(assignment.predicate(0));
        value = assignment.predicate(1);
      }
      if (options.put(key, readConstant(value)) != null) {
        throw SqlException.createInvalid(
            argument,
            "%s takes one %s, and names its other arguments, as in header => true"
                .formatted(name, key));
      }
    }
    String path = options.remove("path");
    if (path == null || path.isEmpty()) {
      throw SqlException.createInvalid(call, name + " requires a path");
    }
    String namedFormat = format.equals("auto") ? options.remove("format") : null;
    return Optional.of(
        new FileClauses(
            path, namedFormat == null ? format : Syntax.foldCase(namedFormat), options));
  }

  /** Combines the clauses of a CREATE. Without a format, a table is Parquet. */
  public static FileClauses of(CreateContext syntax) {
    return combineClauses(syntax.tableOption(), "", "parquet");
  }

  /** Combines the clauses of a write. Without a format, the files are Hive's delimited text. */
  public static FileClauses of(InsertDirectoryContext syntax) {
    return combineClauses(
        syntax.tableOption(),
        syntax.string() == null ? "" : Syntax.getStringValue(syntax.string()),
        "hive");
  }

  /**
   * Combines the members of a metastore's entry. The keys of {@code properties} are in lower case.
   */
  public static FileClauses ofHiveTable(
      String path, String inputFormat, String serde, Map<String, String> properties) {
    String format = findHiveFormat(inputFormat);
    if (format.equals("hive") && !serde.isEmpty()) {
      format = findHiveFormat(serde);
    }
    Map<String, String> options = new TreeMap<>(Map.of(IS_HIVE_TABLE, "true"));
    addHiveOptions(format, properties, options);
    return new FileClauses(path, format, options);
  }

  /** Returns the key of {@code property} in its original letter case. */
  public static String getKey(PropertyKeyContext key) {
    return key.label().stream().map(Syntax::getIdentifier).collect(Collectors.joining("."));
  }

  public static String getValue(TablePropertyContext property) {
    return property.string() == null
        ? Syntax.foldCase(property.getStop().getText())
        : Syntax.getStringValue(property.string());
  }

  public String getLocationName() {
    return new PathTable(path, Map.of()).getLocationName();
  }

  public FileClauses withOption(String key, String value) {
    Map<String, String> changed = new TreeMap<>(options);
    changed.put(key, value);
    return new FileClauses(path, format, changed);
  }

  private static FileClauses combineClauses(
      List<TableOptionContext> clauses, String firstPath, String defaultFormat) {
    Map<String, String> options = new TreeMap<>();
    Map<String, String> hiveProperties = new TreeMap<>();
    String path = firstPath;
    String format = null;
    String serde = "";
    for (TableOptionContext clause : clauses) {
      switch (clause) {
        case FormatOptionContext using ->
            format = Syntax.getLowerCaseIdentifier(using.identifier());
        case LocationOptionContext location -> path = Syntax.getStringValue(location.string());
        case OptionsOptionContext list -> addProperties(list, options);
        case PropertiesOptionContext list -> addProperties(list, hiveProperties);
        case StoredOptionContext stored -> {
          format =
              findHiveFormat(
                  stored.identifier() == null
                      ? Syntax.getStringValue(stored.string(0))
                      : stored.identifier().getText());
          options.put(IS_HIVE_TABLE, "true");
        }
        case SerdeOptionContext rows -> {
          serde = Syntax.getStringValue(rows.string());
          addProperties(rows, hiveProperties);
          options.put(IS_HIVE_TABLE, "true");
        }
        case DelimitedOptionContext rows -> {
          serde = "LazySimpleSerDe";
          rows.rowDelimiter().forEach(delimiter -> addDelimiter(delimiter, hiveProperties));
          options.put(IS_HIVE_TABLE, "true");
        }
        default -> {}
      }
    }
    if (!serde.isEmpty() && (format == null || format.equals("hive"))) {
      format = findHiveFormat(serde);
    }
    if (format != null && options.containsKey(IS_HIVE_TABLE)) {
      addHiveOptions(format, hiveProperties, options);
    }
    String optionPath = Objects.requireNonNullElse(options.remove("path"), path);
    if (!path.isEmpty() && !path.equals(optionPath)) {
      throw SqlException.createInvalid(
          clauses.getFirst(), "The option path names another directory than " + path);
    }
    return new FileClauses(optionPath, Objects.requireNonNullElse(format, defaultFormat), options);
  }

  private static void addHiveOptions(
      String format, Map<String, String> properties, Map<String, String> options) {
    if (Set.of("hive", "opencsv").contains(format)) {
      HIVE_PROPERTIES.forEach((property, key) ->
          Optional.ofNullable(properties.get(property))
              .ifPresent(value -> options.put(key, value)));
    }
    if (format.equals("hive")) {
      Optional.ofNullable(properties.get("serialization.format"))
          .ifPresent(value -> options.putIfAbsent("sep", value));
      // Hive takes digits as the code of a separator.
      options.replaceAll((key, value) ->
          key.endsWith("sep") && value.matches("\\d{1,3}")
              ? Character.toString(Integer.parseInt(value))
              : value);
    }
  }

  /** {@code name} is a keyword, or the class of an input format or a serializer. */
  private static String findHiveFormat(String name) {
    String className = Syntax.foldCase(name.substring(name.lastIndexOf('.') + 1));
    if (className.matches("text(file|inputformat)|lazysimpleserde")) {
      return "hive";
    } else if (className.startsWith("hoodie")) {
      return "hudi";
    }
    return Stream.of("parquet", "avro", "orc", "json", "opencsv")
        .filter(className::contains)
        .findFirst()
        .orElse(className);
  }

  private static void addDelimiter(RowDelimiterContext delimiter, Map<String, String> properties) {
    String value = Syntax.getStringValue(delimiter.string());
    switch (delimiter.kind.getType()) {
      case SqlParser.FIELDS -> properties.put("field.delim", value);
      case SqlParser.LINES -> properties.put("line.delim", value);
      case SqlParser.ESCAPED -> properties.put("escape.delim", value);
      // Spark parses this clause and ignores it, so its files have the default text.
      case SqlParser.NULL -> {}
      case SqlParser.COLLECTION -> properties.put("collection.delim", value);
      default -> properties.put("mapkey.delim", value);
    }
  }

  private static void addProperties(ParserRuleContext clause, Map<String, String> properties) {
    Syntax.findNodes(clause, TablePropertyContext.class)
        .forEach(property ->
            properties.put(Syntax.foldCase(getKey(property.propertyKey())), getValue(property)));
  }

  /** A list of names, or a struct of names and types, has the form of a column list. */
  private static String readConstant(ParserRuleContext syntax) {
    return switch (Syntax.unwrapExpression(syntax)) {
      case StringLiteralContext literal -> Syntax.getStringValue(literal.string());
      case NumberLiteralContext _, BooleanLiteralContext _ -> Syntax.foldCase(syntax.getText());
      case ListLiteralContext list when list.list().expressions() != null ->
          list.list().expressions().expression().stream()
              .map(name -> quoteName(readConstant(name)))
              .collect(Collectors.joining(", "));
      case StructLiteralContext struct ->
          struct.structEntry().stream()
              .map(entry ->
                  quoteName(Syntax.getIdentifier(entry.label()))
                      + " "
                      + readConstant(entry.expression()))
              .collect(Collectors.joining(", "));
      default ->
          throw SqlException.createUnsupported(
              syntax, "A path or an option that is no literal, instead of a ${variable},");
    };
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
