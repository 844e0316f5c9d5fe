package dev.waybill.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.type.TypeKind;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.scalar.FunctionCatalog;
import dev.waybill.sql.frontend.SqlFrontend;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Generates calls of every function in {@link FunctionCatalog}. A call follows one of the
 * function's signatures, with constant or variable arguments from a range that no function rejects.
 * The resource {@code differential/calls.properties} has templates for the functions that require
 * more, and {@code macros.sql} defines the functions that DuckDB lacks.
 */
final class RegisteredScalars {
  static final List<ScalarFunction> FUNCTIONS =
      Arrays.stream(FunctionCatalog.values())
          .flatMap(category -> category.listFunctions().stream())
          .toList();

  private static final Pattern PARAMETER = Pattern.compile("<([A-Z_]+)>");
  private static final String SMALL_NUMBER = "(abs($INTEGER % 12) + 1)";

  private static final String EXACT_SUFFIX = "::VARCHAR";
  private static final Map<ScalarFunction, List<String>> TEMPLATES = createTemplates();

  private final TermGenerator terms;
  private final TermGenerator constants;

  RegisteredScalars(QueryGenerator queries, List<Term> columns) {
    terms = new TermGenerator(queries, TermScope.withoutSubqueries(columns));
    constants = new TermGenerator(queries, TermScope.withoutSubqueries(List.of()));
  }

  static void defineMacros(DuckDb database) {
    SqlFrontend.splitStatements(readResource("macros.sql")).forEach(database::execute);
  }

  /**
   * Returns a call that may have rounding errors, so only the outermost select list may have it.
   */
  String createCall(Choices choices, ScalarFunction function) {
    return expandParameters(choices, choices.pickElement(TEMPLATES.get(function)));
  }

  /** Returns the text of a call's result, which is exact and may therefore appear in any clause. */
  Term createTextTerm(Choices choices) {
    String call = createCall(choices, choices.pickElement(FUNCTIONS));
    return new Term(
        call.endsWith(EXACT_SUFFIX) ? call : "(" + call + " IS NULL)" + EXACT_SUFFIX,
        TermType.VARCHAR,
        0);
  }

  /** Replaces each {@code <KIND>} with an argument of that {@link TypeKind}. */
  String expandParameters(Choices choices, String template) {
    return PARAMETER
        .matcher(terms.expandTemplate(choices, template, 0))
        .replaceAll(match ->
            Matcher.quoteReplacement(
                (choices.isPicked(25) ? constants : terms)
                    .expandTemplate(
                        choices, getArgumentTemplate(TypeKind.valueOf(match.group(1))), 0)));
  }

  private static Map<ScalarFunction, List<String>> createTemplates() {
    Map<ScalarFunction, List<String>> templates = new HashMap<>();
    try (var database = new DuckDb(1)) {
      var explicitTemplates = new Properties();
      explicitTemplates.load(new StringReader(readResource("calls.properties")));
      defineMacros(database);
      for (ScalarFunction function : FUNCTIONS) {
        String name = function.getNames().getFirst();
        Stream<String> candidates =
            explicitTemplates.containsKey(name)
                ? Stream.of(explicitTemplates.getProperty(name).split("; ", -1))
                : createSignatureTemplates(function);
        templates.put(
            function,
            candidates.flatMap(template -> validateTemplate(database, template).stream()).toList());
        assertThat(templates.get(function))
            .as("calls of %s that DuckDB accepts; add it to calls.properties or macros.sql", name)
            .isNotEmpty();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return templates;
  }

  /** Returns {@code template} if DuckDB accepts it, cast to text unless it is floating-point. */
  private static Optional<String> validateTemplate(DuckDb database, String template) {
    var simplestChoices = new Choices(0, Set.of(0L));
    String call =
        new RegisteredScalars(new QueryGenerator(false), List.of())
            .expandParameters(simplestChoices, template);
    try {
      Object typeName =
          database.queryRows("SELECT typeof(%1$s), %1$s".formatted(call)).getFirst().getFirst();
      return Optional.of(
          typeName.equals("DOUBLE") || typeName.equals("FLOAT")
              ? template
              : template + EXACT_SUFFIX);
    } catch (DuckDb.DuckDbException _) {
      return Optional.empty();
    }
  }

  private static Stream<String> createSignatureTemplates(ScalarFunction function) {
    return function.listSignatures().stream()
        .flatMap(signature ->
            Stream.of("<BIGINT>", "<VARCHAR>", "<DATE>", "<DECIMAL>")
                .map(untyped -> createTemplate(function.getNames().getFirst(), signature, untyped)))
        .distinct();
  }

  private static String createTemplate(String name, Signature signature, String untypedParameter) {
    List<String> arguments = new ArrayList<>();
    signature.types().forEach(type -> arguments.add("<" + type.kind() + ">"));
    arguments.addAll(
        Collections.nCopies(
            Math.clamp(3, signature.minimumUntyped(), signature.maximumUntyped()),
            untypedParameter));
    return Character.isLetter(name.charAt(0)) || arguments.size() != 2
        ? "\"%s\"(%s)".formatted(name, Term.joinElements(arguments))
        : "(" + String.join(" " + name + " ", arguments) + ")";
  }

  private static String getArgumentTemplate(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN, DATE, TIMESTAMP, TIMESTAMP_NS -> "$" + kind;
      case VARCHAR -> "CAST($VARCHAR AS VARCHAR)";
      case TINYINT, SMALLINT -> "CAST(abs($INTEGER % 4) + 1 AS " + kind + ")";
      case INTEGER, BIGINT -> "CAST(" + SMALL_NUMBER + " AS " + kind + ")";
      case REAL, DOUBLE -> "CAST(" + SMALL_NUMBER + " / 16 AS " + kind + ")";
      case DECIMAL -> "CAST($DECIMAL % 100 AS DECIMAL(9,4))";
      case VARBINARY -> "encode($VARCHAR)";
      case TIME, TIMESTAMPTZ -> "CAST($TIMESTAMP AS " + kind + ")";
      case INTERVAL -> "to_{hours|days|months}(CAST(" + SMALL_NUMBER + " AS INTEGER))";
      case LIST -> "$INTEGERS";
      case STRUCT -> "$ITEM";
      case MAP -> "$MAP";
    };
  }

  private static String readResource(String name) {
    try (InputStream input = RegisteredScalars.class.getResourceAsStream("/differential/" + name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
