package dev.waybill.sql.frontend.binder;

import com.google.common.collect.Iterables;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Type;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.spark.library.HigherOrderCall;
import dev.waybill.function.spark.library.RandomSequence;
import dev.waybill.function.window.WindowFunctions;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.JoinClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Binds the calls that stand for other expressions: stored functions, random values and {@code
 * reflect}.
 */
final class InlinedCalls {
  private static final String FRACTION = "(shiftrightunsigned(%s, 11) / 9007199254740992D)";
  private static final String UNIFORM = FRACTION.formatted("a");
  private static final String NORMAL =
      "sqrt(-2 * ln(1 - %s)) * cos(2 * pi() * %s)".formatted(UNIFORM, FRACTION.formatted("b"));

  /** The bits of version 4 and of the variant are fixed. */
  private static final String UUID =
      """
      lower(overlay(overlay(overlay(overlay(
        lpad(hex(a & -61441L | 16384L), 16, '0') || hex(shiftrightunsigned(b, 2) | shiftleft(1L, 63))
        PLACING '-' FROM 21 FOR 0) PLACING '-' FROM 17 FOR 0) PLACING '-' FROM 13 FOR 0) PLACING '-' FROM 9 FOR 0))\
      """;

  private static final Map<String, RandomSequence> SPARK_SEQUENCES =
      Map.of(
          "rand",
          RandomSequence.UNIFORM,
          "random",
          RandomSequence.UNIFORM,
          "randn",
          RandomSequence.NORMAL,
          "uuid",
          RandomSequence.UUID);
  private static final Map<String, RandomSequence> DEFAULT_SEQUENCES =
      Map.of(
          "random",
          RandomSequence.UNIFORM,
          "uuid",
          RandomSequence.UUID,
          "uuidv4",
          RandomSequence.UUID,
          "gen_random_uuid",
          RandomSequence.UUID);

  /** The fields of Spark's column {@code _metadata}, as expressions of a file's URI. */
  private static final Map<String, String> METADATA_TEMPLATES =
      Map.of(
          "file_path",
          "regexp_replace(uri, '^file://', 'file:')",
          "file_name",
          "substring_index(uri, '/', -1)");

  /** The pure methods that {@code reflect} may name, with the function of their first argument. */
  private static final Map<String, String> METHODS =
      Map.of(
          "java.net.URLEncoder.encode", "url_encode",
          "java.net.URLDecoder.decode", "url_decode",
          "org.apache.commons.codec.digest.DigestUtils.md5Hex", "md5",
          "org.apache.commons.codec.digest.DigestUtils.sha1Hex", "sha1");

  private final ExpressionBinder binder;
  private final BindingState state;
  private final FunctionCallContext call;
  private final String name;

  private InlinedCalls(ExpressionBinder binder, FunctionCallContext call) {
    this.binder = binder;
    this.call = call;
    state = binder.getState();
    name = TableReferences.getFunctionName(call);
  }

  static Optional<Expression> bindCall(ExpressionBinder binder, ParserRuleContext node) {
    return node instanceof FunctionCallContext call
        ? new InlinedCalls(binder, call).bindCall()
        : Optional.empty();
  }

  static boolean isBuiltIn(BindingState state, String name) {
    return state.getDialect().isFunction(name)
        || AggregateFunctions.isAggregate(name)
        || WindowFunctions.isWindowFunction(name)
        || GeneratorBinder.isGenerator(name)
        || HigherOrderCall.NAMES.contains(name)
        || SparkAggregateTable.findDefinition(name) != null
        || SPARK_SEQUENCES.containsKey(name)
        || name.matches(
            "struct|grouping(_id)?|now|current_\\w+|reflect|java_method|monotonically_increasing_id|input_file_name|(session_)?window|window_time|range");
  }

  /** Binds {@code text}, a Spark expression whose only names are the keys of {@code values}. */
  static Expression bindTemplate(
      ExpressionBinder binder, String text, Map<String, ? extends Expression> values) {
    DialectOptions spark = PathBinder.createSparkDialect(binder.getState()).options();
    ExpressionContext body =
        Syntax.findNodes(
                StatementParser.parseStatement("SELECT " + text, spark), ExpressionContext.class)
            .getFirst();
    Scope scope =
        binder
            .getScope()
            .enterFunction(
                values.entrySet().stream()
                    .map(entry -> NamedColumn.of(entry.getKey(), entry.getValue()))
                    .toList());
    return binder
        .getState()
        .bindInView(
            new ViewDefinition(text, spark, null, Map.of()),
            () -> binder.withUngroupedInput().withScope(scope).bindExpression(body));
  }

  /**
   * Returns a number in [0, 1) for each row. {@code seed} is null for one that derives from the
   * statement.
   */
  static Expression bindFraction(
      ExpressionBinder binder, ParserRuleContext call, @Nullable ParserRuleContext seed) {
    return bindRandomValue(binder, call, seed, RandomSequence.UNIFORM);
  }

  /**
   * Binds the name {@code parts}, which is no column, if it refers to Spark's {@code _metadata}.
   */
  static Optional<Expression> bindFileMetadata(
      ExpressionBinder binder, ParserRuleContext syntax, List<String> parts) {
    int index = Iterables.indexOf(parts, "_metadata"::equalsIgnoreCase);
    if (index < 0
        || binder.getState().getOptions().language() != DialectOptions.Language.SPARK
        || (index > 0 && binder.getScope().listInputColumns(parts.subList(0, index)).isEmpty())) {
      return Optional.empty();
    }
    String template =
        METADATA_TEMPLATES.get(
            Syntax.foldCase(String.join(".", parts.subList(index + 1, parts.size()))));
    if (template == null) {
      throw SqlException.createUnsupported(
          syntax, "_metadata, other than _metadata.file_path and _metadata.file_name,");
    }
    Expression value =
        bindTemplate(
            binder,
            template,
            Map.of("uri", deferValue(binder, syntax, new DeferredValue.FileUri())));
    binder.getState().getNullability().recordValue(value, () -> Nullability.REQUIRED);
    return Optional.of(value);
  }

  private Optional<Expression> bindCall() {
    boolean isSpark = state.getOptions().language() == DialectOptions.Language.SPARK;
    RandomSequence sequence = (isSpark ? SPARK_SEQUENCES : DEFAULT_SEQUENCES).get(name);
    if (sequence != null) {
      List<ExpressionContext> arguments = getArguments(isSpark ? 1 : 0);
      return Optional.of(
          bindRandomValue(binder, call, Iterables.getFirst(arguments, null), sequence));
    } else if (isSpark && name.equals("monotonically_increasing_id")) {
      var _ = getArguments(0);
      return Optional.of(deferValue(binder, call, new DeferredValue.RowNumber()));
    } else if (isSpark && name.equals("input_file_name")) {
      var _ = getArguments(0);
      return Optional.of(deferValue(binder, call, new DeferredValue.FileUri()));
    } else if (isSpark && name.matches("reflect|java_method")) {
      return Optional.of(bindMethod(getArguments(4)));
    } else if (isSpark && name.equals("window_time") && call.arguments() != null) {
      return Optional.of(
          TimeWindows.bindLastTime(binder, binder.bindExpression(getArguments(1).getFirst())));
    } else if (isSpark && TimeWindows.isWindowCall(call)) {
      return Optional.of(TimeWindows.findColumn(binder.getScope(), call));
    }
    Optional<StoredFunction> stored = StoredFunction.findFunction(state, name);
    if (stored.isEmpty() && call.functionSchema() != null) {
      throw SqlException.createUnsupported(
          call, "A qualified function name or method call, other than of a stored function,");
    }
    return stored.map(function -> {
      FunctionBinder.rejectAggregateClauses(call);
      return function.bindScalarCall(binder, call);
    });
  }

  private List<ExpressionContext> getArguments(int maxCount) {
    FunctionBinder.rejectAggregateClauses(call);
    List<ExpressionContext> arguments = Syntax.getPositionalArguments(call.arguments());
    if (arguments.size() > maxCount) {
      throw SqlException.createInvalid(
          call, "%s takes at most %d arguments".formatted(name, maxCount));
    }
    return arguments;
  }

  private Expression bindMethod(List<ExpressionContext> arguments) {
    String method =
        arguments.stream().limit(2).map(this::evaluateText).collect(Collectors.joining("."));
    if (method.equals("java.util.UUID.randomUUID") && arguments.size() == 2) {
      return bindRandomValue(binder, call, null, RandomSequence.UUID);
    }
    String function = METHODS.get(method);
    if (function == null
        || arguments.size() < 3
        || (arguments.size() == 4
            && !(function.startsWith("url")
                && evaluateText(arguments.getLast()).matches("(?i)utf-?8")))) {
      throw SqlException.createUnsupported(call, "This call of the Java method " + method);
    }
    return state.getDialect().resolveCall(function, binder.bindExpression(arguments.get(2)));
  }

  private String evaluateText(ExpressionContext syntax) {
    return Constants.evaluateConstant(
            state.getDialect(),
            binder.bindExpression(syntax),
            Type.VARCHAR,
            "This argument of " + name)
        .text();
  }

  private static Expression bindRandomValue(
      ExpressionBinder binder,
      ParserRuleContext call,
      @Nullable ParserRuleContext seed,
      RandomSequence sequence) {
    BindingState state = binder.getState();
    long value =
        seed == null
            ? state.getSeed(call)
            : Constants.evaluateConstant(
                    state.getDialect(), binder.bindExpression(seed), Type.BIGINT, "The seed")
                .low();
    Expression hashedValue =
        bindTemplate(
            binder,
            switch (sequence) {
              case UNIFORM -> UNIFORM;
              case NORMAL -> NORMAL;
              case UUID -> UUID;
            },
            Map.of(
                "a",
                deferValue(binder, call, new DeferredValue.RowHash(value)),
                "b",
                deferValue(binder, call, new DeferredValue.RowHash(value ^ Long.MIN_VALUE))));
    return seed == null
        ? hashedValue
        : binder
            .getScope()
            .deferValue(
                List.of(sequence, value),
                new DeferredValue.SeededValue(sequence, value, hashedValue),
                state.getColumnFactory().createColumn(sequence.getType()),
                call);
  }

  private static Column deferValue(
      ExpressionBinder binder, ParserRuleContext call, DeferredValue value) {
    boolean isUri = value instanceof DeferredValue.FileUri;
    for (ParserRuleContext node = call;
        node != null && !(node instanceof QueryContext);
        node = node.getParent()) {
      if ((node instanceof ArgumentContext argument && argument.lambdaParameters() != null)
          || (node instanceof ExpressionContext && node.getParent() instanceof JoinClauseContext)) {
        throw SqlException.createUnsupported(
            call,
            (isUri ? "input_file_name or _metadata" : "A random value")
                + " in a lambda or a join condition");
      }
    }
    if (call instanceof FunctionCallContext) {
      binder.getState().recordVolatileCall();
    }
    return binder
        .getScope()
        .deferValue(
            value,
            value,
            binder.getState().getColumnFactory().createColumn(isUri ? Type.VARCHAR : Type.BIGINT),
            call);
  }
}
