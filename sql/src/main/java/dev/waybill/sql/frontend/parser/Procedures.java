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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Translates a call of one of Iceberg's Spark procedures to the equivalent statement. */
final class Procedures {
  /**
   * {@code template} has the table, and the text of the other argument if the procedure has one.
   */
  private record Procedure(String template, List<String> parameterNames) {}

  private static final Map<String, Procedure> PROCEDURES =
      Map.of(
          "rollback_to_snapshot",
              new Procedure(
                  "RESTORE TABLE %s TO VERSION AS OF %s", List.of("table", "snapshot_id")),
          "set_current_snapshot",
              new Procedure(
                  "RESTORE TABLE %s TO VERSION AS OF %s", List.of("table", "snapshot_id")),
          "rollback_to_timestamp",
              new Procedure(
                  "RESTORE TABLE %s TO TIMESTAMP AS OF %s", List.of("table", "timestamp")),
          "expire_snapshots", new Procedure("VACUUM %s BEFORE %s", List.of("table", "older_than")),
          "rewrite_data_files", new Procedure("OPTIMIZE %s", List.of("table")));

  private Procedures() {}

  static String translateCall(CallContext call, DialectOptions dialect) {
    List<String> parts = Syntax.getNameParts(call.name()).stream().map(Syntax::foldCase).toList();
    Procedure procedure = PROCEDURES.get(parts.getLast());
    if (procedure == null) {
      throw SqlException.createUnsupported(call, "The procedure " + parts.getLast());
    }
    Map<String, ExpressionContext> arguments = new HashMap<>();
    for (ArgumentContext argument : Syntax.getArguments(call.arguments())) {
      String name =
          argument.label() != null
              ? Syntax.getLowerCaseIdentifier(argument.label())
              : Iterables.get(
                  procedure.parameterNames(), arguments.size(), "" + (arguments.size() + 1));
      if (!procedure.parameterNames().contains(name)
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
    if (arguments.isEmpty() && procedure.template().startsWith("VACUUM")) {
      return "VACUUM " + table;
    } else if (arguments.size() + 1 < procedure.parameterNames().size()) {
      throw SqlException.createInvalid(
          call,
          "%s requires the arguments %s".formatted(parts.getLast(), procedure.parameterNames()));
    }
    return procedure
        .template()
        .formatted(
            table,
            arguments.values().stream()
                .map(Syntax::getSourceText)
                .collect(Collectors.joining("", "(", ")")));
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
