package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.common.type.Type;
import dev.waybill.function.NumericParameters;
import dev.waybill.function.TypeCoercion;
import dev.waybill.function.dialect.DefaultDialect;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.ParameterContext;
import dev.waybill.sql.frontend.parser.SqlParser.StatementContext;
import dev.waybill.sql.frontend.parser.SqlParser.StringContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** The parameters of one statement, with their values or, before it has values, their types. */
public final class StatementParameters {
  /** Clients write a typed value in the engine's own format, whatever the statement's dialect. */
  private static final Dialect TYPED_VALUE_DIALECT = new DefaultDialect(DialectOptions.DEFAULT);

  private final @Nullable Map<String, ParameterValue> values;
  private final Map<ParameterContext, String> names = new LinkedHashMap<>();
  private final Map<String, Type> impliedTypes = new HashMap<>();
  private final Set<ParameterContext> convertedOccurrences = new HashSet<>();
  private final Set<ParameterContext> numericOccurrences = new HashSet<>();
  private final Map<ParameterContext, ParameterComparison> comparisons = new HashMap<>();
  private final Set<Literal> boundLiterals = Collections.newSetFromMap(new IdentityHashMap<>());

  private final ParameterOrigins origins = new ParameterOrigins(this::isParameterValue);
  private long boundLength;

  /** {@code values} is null for a statement that is only described. */
  public StatementParameters(
      StatementContext statement, @Nullable Map<String, ParameterValue> values) {
    this.values = values;
    int position = 0;
    for (ParameterContext parameter : Syntax.findNodes(statement, ParameterContext.class)) {
      String text = parameter.getText();
      names.put(parameter, text.equals("?") ? String.valueOf(++position) : text.substring(1));
    }
  }

  boolean isOnlyDescribed() {
    return values == null;
  }

  /** Returns the names and implied types. Valid after the statement is bound. */
  public List<Field> getFields() {
    // Clients bind by position, so $1 comes first wherever it occurs.
    boolean areNumbered = names.values().stream().allMatch(name -> name.matches("\\d{1,9}"));
    Set<String> numericNames = findNames(numericOccurrences::contains);
    return names.values().stream()
        .distinct()
        .sorted(Comparator.comparingInt(name -> areNumbered ? Integer.parseInt(name) : 0))
        .map(name ->
            new Field(
                name,
                impliedTypes.getOrDefault(
                    name, numericNames.contains(name) ? Type.BIGINT : Type.VARCHAR)))
        .toList();
  }

  /**
   * Returns the parameters of which every occurrence is converted to a required type, or every one
   * is compared with integers that exceed a double.
   */
  public Set<String> getExactNames() {
    Set<String> exactNames = findNames(convertedOccurrences::contains);
    exactNames.addAll(
        findNames(occurrence ->
            comparisons.containsKey(occurrence) && comparisons.get(occurrence).requiresBigint()));
    return exactNames;
  }

  /** Returns the parameters that are only compared, and not with other parameters. */
  public Set<String> getComparedNames() {
    return findNames(comparisons::containsKey);
  }

  /** Returns false while a statement with parameters is only described. */
  boolean hasValues() {
    return values != null || names.isEmpty();
  }

  void addComparison(ParameterContext parameter, ParameterComparison comparison) {
    comparisons.put(parameter, comparison);
  }

  /** An untyped value becomes a string literal, which takes the type that its context requires. */
  Literal bindText(ParameterContext parameter) {
    ParameterValue value = getValue(parameter);
    Literal text = Literal.of(Type.VARCHAR, value.text());
    boundLength += text.text().length();
    SqlLimits.checkLimit(
        "length of all occurrences of parameters", boundLength, SqlLimits.MAX_PARAMETER_LENGTH);
    Literal literal =
        value.equals(ParameterValue.NULL) || value.typeName() == null
            ? text
            : Constants.evaluateConstant(
                TYPED_VALUE_DIALECT,
                text,
                TypeNames.parseScalarType(value.typeName()),
                "A parameter");
    boundLiterals.add(literal);
    return literal;
  }

  /** Distinguishes a result of {@link #bindText} from an equal literal of the statement. */
  boolean isParameterValue(Literal literal) {
    return boundLiterals.contains(literal);
  }

  /** Runs {@code binder}, during which {@link NumericParameters} recognizes these parameters. */
  public <T> T bindWithNumbers(DialectOptions dialect, Supplier<T> binder) {
    DialectRules rules = DialectRules.of(dialect);
    return NumericParameters.bindWithConverter(
        text -> origins.convertToNumber(text, rules), binder);
  }

  ParameterOrigins getOrigins() {
    return origins;
  }

  /** Binds a parameter in a position that requires a number, even if none is beside it. */
  Expression bindNumber(ParameterContext parameter) {
    return getValue(parameter).equals(ParameterValue.NULL)
        ? TypeCoercion.UNTYPED_NULL
        : NumericParameters.convertToNumber(bindText(parameter));
  }

  /**
   * Returns a key that is equal for two nodes only if they have the same tokens and parameter
   * values. {@code wordMapper} normalizes each token other than a string.
   */
  List<Object> createSyntaxKey(ParseTree syntax, UnaryOperator<String> wordMapper) {
    if (syntax instanceof ParameterContext parameter) {
      return List.of(getValue(parameter));
    } else if (syntax instanceof StringContext) {
      return List.of(syntax.getText());
    } else if (syntax.getChildCount() == 0) {
      return List.of(wordMapper.apply(syntax.getText()));
    }
    return IntStream.range(0, syntax.getChildCount())
        .mapToObj(syntax::getChild)
        .flatMap(child -> createSyntaxKey(child, wordMapper).stream())
        .toList();
  }

  /**
   * Applies if {@code syntax} is a parameter. Its first type counts, but an exact number overrides
   * a floating-point one.
   */
  void implyType(ParserRuleContext syntax, Type type) {
    if (Syntax.unwrapExpression(syntax) instanceof ParameterContext parameter
        && !type.equals(Type.VARCHAR)) {
      impliedTypes.merge(
          names.get(parameter),
          type,
          (first, next) -> first.isFloatingPoint() && next.isNumeric() ? next : first);
    }
  }

  /** Describes {@code parameter} as a number if this applies to all of its occurrences. */
  void preferNumber(ParameterContext parameter) {
    numericOccurrences.add(parameter);
  }

  /** Like {@link #implyType}, for a value that is converted to {@code type}. */
  void requireType(ParserRuleContext syntax, Type type) {
    implyType(syntax, type);
    if (Syntax.unwrapExpression(syntax) instanceof ParameterContext parameter) {
      convertedOccurrences.add(parameter);
    }
  }

  /** Implies the types to which {@code call} converted the parameters among {@code arguments}. */
  void implyArgumentTypes(List<? extends ParserRuleContext> arguments, Expression call) {
    if (arguments.size() != call.arguments().size()) {
      return;
    }
    for (int index = 0; index < arguments.size(); index++) {
      Type type = call.arguments().get(index).type();
      if (call instanceof SpecialForm
          || (arguments.size() > 1 && type.equals(call.type()) && !type.isNumeric())) {
        implyType(arguments.get(index), type);
      } else if (type.isNumeric()) {
        // The value selects the overload, so it must stay exact even if this one takes a DOUBLE.
        implyType(arguments.get(index), type.isDecimal() ? type : Type.BIGINT);
      }
    }
  }

  private Set<String> findNames(Predicate<ParameterContext> acceptsOccurrence) {
    Set<String> acceptedNames = new HashSet<>(names.values());
    names.forEach((occurrence, name) -> {
      if (!acceptsOccurrence.test(occurrence)) {
        acceptedNames.remove(name);
      }
    });
    return acceptedNames;
  }

  private ParameterValue getValue(ParameterContext parameter) {
    if (values == null) {
      return ParameterValue.NULL;
    }
    String name = Objects.requireNonNull(names.get(parameter));
    if (values.containsKey(name)) {
      return values.get(name);
    }
    return values.keySet().stream()
        .filter(name::equalsIgnoreCase)
        .min(Comparator.naturalOrder())
        .map(values::get)
        .orElseThrow(() ->
            createInvalid(
                parameter,
                "Parameter \"%s\" has no value; pass --param %s=VALUE".formatted(name, name)));
  }
}
