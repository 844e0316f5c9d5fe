package dev.waybill.function.scalar;

import static dev.waybill.common.type.Type.BIGINT;
import static dev.waybill.common.type.Type.BOOLEAN;
import static dev.waybill.common.type.Type.VARCHAR;
import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.function.Signature.LIST;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.StringVector;
import dev.waybill.function.ConstantFolder;
import dev.waybill.function.FunctionSet;
import dev.waybill.function.ScalarFunction;
import dev.waybill.function.Signature;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.cast.JsonCasts;
import dev.waybill.function.json.JsonCalls;
import dev.waybill.function.json.JsonDocument;
import dev.waybill.function.json.JsonPath;
import dev.waybill.function.json.JsonPathKernel;
import dev.waybill.function.json.JsonProperty;
import dev.waybill.function.json.JsonSerializer;
import dev.waybill.function.kernel.RowKernel;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import java.util.stream.Stream;

/** The JSON functions. {@link JsonCalls} describes the arguments of their resolved calls. */
final class JsonFunctions {
  private static final Literal ROOT_PATH = Literal.of(VARCHAR, "$");

  private JsonFunctions() {}

  static void defineFunctions(FunctionSet functions) {
    functions
        .define(
            CoreFunction.JSON_INDEX,
            "json_index",
            "The positions of the values in a JSON text, as plans show its shared parse. The format is internal.")
        .addMacro(
            Signature.of(VARCHAR),
            arguments -> JsonCalls.createStandaloneIndex(arguments.getFirst()))
        .setSharedKernel(JsonCalls::createIndexKernel);
    definePath(
        functions.define(
            CoreFunction.JSON_EXTRACT,
            "json_extract json_extract_path ->",
            "`json -> path`: the JSON value at a path, key or 0-based index."),
        JsonProperty.JSON);
    definePath(
        functions.define(
            "json_extract_string json_extract_path_text ->>",
            "`json ->> path`: like `->`, but as VARCHAR, with strings unquoted and `null` as NULL."),
        JsonProperty.TEXT);
    definePath(
        functions.define(
            "json_value",
            "The JSON text of the string, number or Boolean at a path; otherwise NULL."),
        JsonProperty.SCALAR);
    definePath(
        functions.define("json_exists", "Whether a path selects a value."), JsonProperty.EXISTENCE);
    defineOptionalPath(
        functions.define(
            "json_array_length",
            "`json_array_length(json[, path])`: the length of an array, or 0 for another value."),
        JsonProperty.ARRAY_LENGTH);
    defineOptionalPath(
        functions.define("json_keys", "`json_keys(json[, path])`: the keys of an object."),
        JsonProperty.KEYS);
    defineOptionalPath(
        functions.define(
            "json_type",
            "`json_type(json[, path])`: OBJECT, ARRAY, VARCHAR, UBIGINT, BIGINT, DOUBLE, BOOLEAN or NULL."),
        JsonProperty.TYPE_NAME);
    functions
        .define("json", "Parses a text and removes its white space.")
        .addMacro(
            Signature.of(VARCHAR),
            arguments -> resolveCall("json_extract", arguments.getFirst(), ROOT_PATH));
    ScalarFunction valid =
        functions.define("json_valid", "Whether a text is JSON.").markInfallible();
    valid
        .addMacro(
            Signature.of(VARCHAR),
            arguments -> valid.createCall(JsonCalls.indexText(arguments.getFirst()), BOOLEAN))
        .setSharedKernel(call -> {
          var document = new JsonDocument();
          return new RowKernel(
              call,
              true,
              row ->
                  row.setBoolean(
                      document.tryOpen(
                          (StringVector) row.getVector(0),
                          (StringVector) row.getVector(1),
                          row.getRowIndex())));
        });
    defineTransform(
        functions.define(
            "from_json json_transform",
            "`from_json(json, '{\"a\": [\"INT\"]}')` converts to the described type. A missing or unconvertible value becomes NULL."),
        JsonCasts.Mode.LENIENT);
    defineTransform(
        functions.define(
            "from_json_strict json_transform_strict",
            "Like `from_json`, but a missing or unconvertible value is an error."),
        JsonCasts.Mode.STRICT);
    defineConstructors(functions);
  }

  private static void defineOptionalPath(ScalarFunction function, JsonProperty property) {
    definePath(
        function.addMacro(
            Signature.of(VARCHAR),
            arguments -> function.resolveCall(List.of(arguments.getFirst(), ROOT_PATH))),
        property);
  }

  private static void definePath(ScalarFunction function, JsonProperty property) {
    for (Type pathType : List.of(VARCHAR, BIGINT, LIST)) {
      function.addMacro(
          Signature.of(VARCHAR, pathType), arguments -> bindPath(function, property, arguments));
    }
    function.setSharedKernel(call -> new JsonPathKernel(call, property));
  }

  private static Expression bindPath(
      ScalarFunction function, JsonProperty property, List<Expression> arguments) {
    Expression text = arguments.getFirst();
    Expression path = arguments.getLast();
    if (path.type().isInteger()) {
      path =
          resolveCall(
              "||", resolveCall("||", Literal.of(VARCHAR, "$["), path), Literal.of(VARCHAR, "]"));
    } else if (path.type().isNested()) {
      path =
          ListCall.requireConstant(
              TypeCoercion.coerce(path, new ListType(VARCHAR)), "A list of JSON paths");
    }
    path = ConstantFolder.foldConstants(path);
    boolean isListResult = path.type().isNested();
    if (path instanceof Literal literal && !literal.isNull()) {
      isListResult |= JsonPathKernel.parsePaths(literal).stream().anyMatch(JsonPath::hasWildcard);
    }
    return function.createCall(
        Stream.concat(JsonCalls.indexText(text).stream(), Stream.of(path)).toList(),
        isListResult ? new ListType(property.getType()) : property.getType());
  }

  /** The binder replaces the structure argument with a NULL of the type that it describes. */
  private static void defineTransform(ScalarFunction function, JsonCasts.Mode mode) {
    function
        .addMacro(
            new Signature(List.of(VARCHAR), 1, 1),
            arguments ->
                function.createCall(
                    JsonCalls.indexText(arguments.getFirst()), arguments.getLast().type()))
        .setSharedKernel(call -> JsonCasts.createKernel(call, mode));
  }

  private static void defineConstructors(FunctionSet functions) {
    functions
        .define("to_json json_quote array_to_json row_to_json", "A value of any type as JSON.")
        .failOnlyIf(call -> call.arguments().getFirst().type().containsType(Type.JSON::equals))
        .addKernel(Signature.ofUntyped(1), Type.JSON, JsonSerializer::createKernel);
    functions
        .define("json_array", "A JSON array of the arguments.")
        .addMacro(
            Signature.ofVariadic(0),
            arguments ->
                resolveCall(
                    "to_json",
                    resolveCall(
                        "list_value",
                        arguments.stream()
                            .map(argument -> resolveCall("to_json", argument))
                            .toList())));
    ScalarFunction object =
        functions
            .define("json_object", "`json_object(key, value, ...)`. A NULL key is skipped.")
            .acceptNulls();
    object.addKernel(
        Signature.ofVariadic(0),
        arguments -> {
          if (arguments.size() % 2 != 0) {
            throw new WaybillException(
                ErrorCode.INVALID_QUERY,
                "json_object requires pairs of a key and a value, but has %d arguments"
                    .formatted(arguments.size()));
          }
          return object.createCall(arguments, Type.JSON);
        },
        JsonSerializer::createObjectKernel);
  }
}
