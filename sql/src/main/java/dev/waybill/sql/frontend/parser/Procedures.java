package dev.waybill.sql.frontend.parser;

import com.google.common.collect.Iterables;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.CallContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringLiteralContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a call of one of Iceberg's Spark procedures to the equivalent statement. */
final class Procedures {
  /**
   * One argument after the table. Its text replaces the {@code %s} of {@code clause}, and an empty
   * clause ignores it.
   */
  private record Parameter(String name, String clause) {}

  /** {@code requiredCount} of the {@code parameters} must have an argument. */
  private record Procedure(String statement, int requiredCount, List<Parameter> parameters) {}

  private static final Procedure ROLLBACK =
      new Procedure(
          "RESTORE TABLE", 1, List.of(new Parameter("snapshot_id", "TO VERSION AS OF (%s)")));
  private static final Map<String, Procedure> PROCEDURES =
      Map.of(
          "rollback_to_snapshot",
          ROLLBACK,
          "set_current_snapshot",
          ROLLBACK,
          "rollback_to_timestamp",
          new Procedure(
              "RESTORE TABLE", 1, List.of(new Parameter("timestamp", "TO TIMESTAMP AS OF (%s)"))),
          "expire_snapshots",
          new Procedure(
              "VACUUM",
              0,
              List.of(
                  new Parameter("older_than", "BEFORE (%s)"),
                  new Parameter("retain_last", "RETAIN LAST %s"),
                  new Parameter("max_concurrent_deletes", ""),
                  new Parameter("stream_results", ""))),
          "rewrite_data_files",
          createCompaction("strategy", "sort_order", "options", "where"),
          "rewrite_position_delete_files",
          createCompaction("options", "where"));

  private Procedures() {}

  static String translateCall(CallContext call, DialectOptions dialect) {
    List<String> parts = Syntax.getNameParts(call.name()).stream().map(Syntax::foldCase).toList();
    Procedure procedure = PROCEDURES.get(parts.getLast());
    if (procedure == null) {
      throw SqlException.createUnsupported(call, "The procedure " + parts.getLast());
    }
    List<String> names =
        Stream.concat(Stream.of("table"), procedure.parameters().stream().map(Parameter::name))
            .toList();
    Map<String, ExpressionContext> arguments = new HashMap<>();
    for (ArgumentContext argument : Syntax.getArguments(call.arguments())) {
      String name =
          argument.label() != null
              ? Syntax.getLowerCaseIdentifier(argument.label())
              : Iterables.get(names, arguments.size(), "" + (arguments.size() + 1));
      if (!names.contains(name)
          || argument.expression() == null
          || arguments.put(name, argument.expression()) != null) {
        throw SqlException.createUnsupported(
            argument, "The argument %s of %s".formatted(name, parts.getLast()));
      }
    }
    String table =
        formatTable(
            call,
            arguments.remove("table"),
            parts.size() == 3 ? parts.getFirst() : "spark_catalog",
            dialect);
    if (arguments.size() < procedure.requiredCount()) {
      throw SqlException.createInvalid(
          call, "%s requires the arguments %s".formatted(parts.getLast(), names));
    }
    var statement = new StringJoiner(" ").add(procedure.statement()).add(table);
    for (Parameter parameter : procedure.parameters()) {
      Optional.ofNullable(arguments.get(parameter.name()))
          .ifPresent(argument ->
              statement.add(parameter.clause().formatted(Syntax.getSourceText(argument))));
    }
    return statement.toString();
  }

  /** These arguments change only the layout of the files. */
  private static Procedure createCompaction(String... ignoredNames) {
    return new Procedure(
        "OPTIMIZE", 0, Stream.of(ignoredNames).map(name -> new Parameter(name, "")).toList());
  }

  private static String formatTable(
      CallContext call,
      @Nullable ExpressionContext argument,
      String catalog,
      DialectOptions dialect) {
    String name =
        argument != null
                && Syntax.unwrapExpression(argument) instanceof StringLiteralContext literal
            ? Syntax.foldCase(Syntax.getStringValue(literal.string())).replace("`", "")
            : "";
    if (!name.matches("[\\w.-]+")) {
      throw SqlException.createInvalid(
          call, "The argument table must be a string literal with the name of a table");
    }
    String quote = dialect.language() == DialectOptions.Language.SPARK ? "`" : "\"";
    String qualifiedName =
        catalog.equals("spark_catalog") || name.startsWith(catalog + ".")
            ? name
            : catalog + "." + name;
    return quote + qualifiedName.replace(quote, "").replace(".", quote + "." + quote) + quote;
  }
}
