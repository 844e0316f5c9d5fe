package dev.waybill.connect.relation;

import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Type;
import dev.waybill.connect.type.Constant;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SchemaParser;
import dev.waybill.connect.type.SqlText;
import dev.waybill.sql.frontend.binder.SparkVocabulary;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.CallFunction;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.SubqueryExpression;
import org.jspecify.annotations.Nullable;

/** Translates the expressions of one operator. */
record ExpressionTranslator(Translation translation, Scope scope) {
  private static final Pattern FILE_METADATA = Pattern.compile("_metadata\\.file_(path|name)");
  private static final Set<String> BARE_FUNCTIONS =
      Set.of("current_date", "current_timestamp", "current_user");

  ExpressionTranslator withScope(Scope newScope) {
    return new ExpressionTranslator(translation, newScope);
  }

  /** Translates an item of a select list. A star yields several. */
  List<SelectItem> translateItems(Expression expression) {
    return switch (expression.getExprTypeCase()) {
      case UNRESOLVED_STAR -> Lists.map(expandStar(expression.getUnresolvedStar()), SelectItem::of);
      case UNRESOLVED_REGEX ->
          Lists.map(expandPattern(expression.getUnresolvedRegex().getColName()), SelectItem::of);
      case EXPRESSION_STRING ->
          new ExpressionTextTranslator(this)
              .translateItems(expression.getExpressionString().getExpression());
      case ALIAS -> List.of(translateAlias(expression.getAlias()));
      default -> List.of(SelectItem.of(translateTerm(expression)));
    };
  }

  /** Translates an item that becomes a column. */
  List<SelectItem> translateOutputs(Expression expression) {
    return expression.hasAlias()
        ? translateItems(expression)
        : translation.translateUnaliased(() -> translateItems(expression));
  }

  List<SelectItem> translateItems(List<Expression> expressions) {
    return expressions.stream().flatMap(expression -> translateItems(expression).stream()).toList();
  }

  SelectItem translateAlias(Expression.Alias alias) {
    return new SelectItem(
        getOnlyItem(alias.getExpr()).term(),
        alias.getNameList(),
        alias.hasMetadata() ? alias.getMetadata() : null);
  }

  /** Translates arguments, in which a star stands for its columns. */
  List<Term> translateTerms(List<Expression> expressions) {
    return Lists.map(translateItems(expressions), ExpressionTranslator::convertToOperand);
  }

  Term translateTerm(Expression expression) {
    return switch (expression.getExprTypeCase()) {
      case LITERAL -> createLiteral(Constant.decodeLiteral(expression.getLiteral()));
      case UNRESOLVED_ATTRIBUTE -> {
        Expression.UnresolvedAttribute attribute = expression.getUnresolvedAttribute();
        List<String> nameParts = SqlText.splitName(attribute.getUnparsedIdentifier());
        yield attribute.hasPlanId()
            ? findAttribute(attribute).orElseThrow(() -> scope.createUnresolvedError(nameParts))
            : resolveName(nameParts);
      }
      case UNRESOLVED_NAMED_LAMBDA_VARIABLE ->
          resolveName(expression.getUnresolvedNamedLambdaVariable().getNamePartsList());
      case UNRESOLVED_FUNCTION -> {
        Expression.UnresolvedFunction call = expression.getUnresolvedFunction();
        yield new CallTranslator(
                this, call.getFunctionName(), call.getArgumentsList(), call.getIsDistinct())
            .translateCall();
      }
      case CALL_FUNCTION -> {
        CallFunction call = expression.getCallFunction();
        yield new CallTranslator(
                this,
                SqlText.splitName(call.getFunctionName()).getLast(),
                call.getArgumentsList(),
                false)
            .translateCall();
      }
      case UNRESOLVED_STAR, UNRESOLVED_REGEX, EXPRESSION_STRING, ALIAS ->
          convertToOperand(getOnlyItem(expression));
      case CAST -> translateCast(expression.getCast());
      case SORT_ORDER -> translateSortKey(expression.getSortOrder());
      case WINDOW -> new WindowTranslator(this).translateWindow(expression.getWindow());
      case UNRESOLVED_EXTRACT_VALUE -> translateExtraction(expression.getUnresolvedExtractValue());
      case UPDATE_FIELDS -> new StructEditor(this).translateUpdate(expression.getUpdateFields());
      case LAMBDA_FUNCTION -> translateLambda(expression.getLambdaFunction(), null);
      case NAMED_ARGUMENT_EXPRESSION -> {
        Term value = translateTerm(expression.getNamedArgumentExpression().getValue());
        yield Term.compose(
            SqlText.quoteName(expression.getNamedArgumentExpression().getKey())
                + " => "
                + value.sql(),
            value.label(),
            List.of(value));
      }
      case SUBQUERY_EXPRESSION -> translateSubquery(expression.getSubqueryExpression());
      case COMMON_INLINE_USER_DEFINED_FUNCTION -> {
        CommonInlineUserDefinedFunction call = expression.getCommonInlineUserDefinedFunction();
        yield new PythonTranslator(translation).translateCall(this, call, call.getArgumentsList());
      }
      case TYPED_AGGREGATE_EXPRESSION,
          MERGE_ACTION,
          DIRECT_SHUFFLE_PARTITION_ID,
          EXTENSION,
          EXPRTYPE_NOT_SET ->
          throw Refusals.createUnsupported("The expression " + expression.getExprTypeCase());
    };
  }

  Optional<Term> findAttribute(Expression.UnresolvedAttribute attribute) {
    List<String> nameParts = SqlText.splitName(attribute.getUnparsedIdentifier());
    return attribute.hasPlanId()
        ? scope.findInPlan(nameParts, attribute.getPlanId())
        : scope.findName(nameParts);
  }

  Term resolveName(List<String> nameParts) {
    String name = Syntax.foldCase(String.join(".", nameParts));
    return scope
        .findName(nameParts)
        .or(() ->
            Optional.of(Term.compose(name + "()", name + "()", List.of()))
                .filter(_ -> BARE_FUNCTIONS.contains(name)))
        .or(() ->
            Optional.of(name)
                .filter(FILE_METADATA.asMatchPredicate())
                .map(_ ->
                    ObservationTranslator.findFileValue(scope, name)
                        .orElse(Term.compose(name, name, List.of()))
                        .withName(nameParts.getLast())))
        .orElseThrow(() -> scope.createUnresolvedError(nameParts));
  }

  /**
   * Returns the columns that a call of {@code function} reads besides its arguments. A random value
   * derives from the whole row, which must not depend on the columns that later operators select.
   */
  List<Term> listImplicitOperands(String function) {
    return function.matches("randn?|random|uuid|monotonically_increasing_id")
        ? Lists.map(scope.getAttributes(), Term::ofAttribute)
        : List.of();
  }

  Term createLiteral(Constant constant) {
    String sql = constant.formatSql();
    if (constant.value() instanceof Double number && !Double.isFinite(number)) {
      sql = SqlText.declareNullability(sql, "!");
    }
    return Term.compose(
        sql,
        sql.startsWith("-") ? Term.Precedence.MULTIPLICATIVE : Term.Precedence.PRIMARY,
        constant.formatLabel(translation.getOptions()),
        List.of());
  }

  Term translateSortKey(Expression.SortOrder order) {
    Term key = translateTerm(order.getChild());
    String suffix = formatSortOrder(order);
    return Term.compose(key.sql() + suffix, key.label() + suffix, List.of(key));
  }

  static String formatSortOrder(Expression.SortOrder order) {
    return (order.getDirection() == Expression.SortOrder.SortDirection.SORT_DIRECTION_ASCENDING
            ? " ASC"
            : " DESC")
        + (order.getNullOrdering() == Expression.SortOrder.NullOrdering.SORT_NULLS_FIRST
            ? " NULLS FIRST"
            : " NULLS LAST");
  }

  /**
   * Returns the columns of a table or the fields of a struct, or all columns for an empty {@code
   * target}.
   */
  List<Term> expandStar(List<String> target) {
    if (target.isEmpty()) {
      return Lists.map(scope.getAttributes(), Term::ofAttribute);
    }
    List<Attribute> columns =
        Lists.filter(
            concatenate(scope.getHidden(), scope.getAttributes()),
            attribute -> attribute.hasQualifier(target));
    if (!columns.isEmpty()) {
      return Lists.map(columns, Term::ofAttribute);
    }
    Term struct = resolveName(target);
    return Lists.map(
        new StructEditor(this).describeFields(struct),
        field -> Scope.selectField(struct, field.name()).withName(field.name()));
  }

  /**
   * Lets a filter or sort of an aggregation compute a further aggregate, which {@code translator}
   * translates.
   */
  Optional<Term> addAggregate(Function<ExpressionTranslator, Term> translator) {
    return scope
        .findAggregation()
        .map(aggregation -> {
          Term call =
              translator.apply(
                  withScope(scope.withAggregatedInput(aggregation.inputs().getFirst())));
          Attribute output = translation.createAttribute(call.name());
          aggregation.block().addItem(QueryBlock.Item.of(call, output.column()));
          return Term.ofAttribute(output);
        });
  }

  private static Term convertToOperand(SelectItem item) {
    return item.aliases().isEmpty()
        ? item.term()
        : item.getNamedTerm().withLabel(item.term().label() + " AS " + item.getOnlyName());
  }

  private SelectItem getOnlyItem(Expression expression) {
    List<SelectItem> items = translateItems(expression);
    if (items.size() != 1) {
      throw Refusals.createInvalid(
          "INVALID_USAGE_OF_STAR_OR_REGEX",
          "Expected one column, but a star stands for " + items.size());
    }
    return items.getFirst();
  }

  private List<Term> expandStar(Expression.UnresolvedStar star) {
    return star.hasPlanId()
        ? Lists.map(scope.expandPlan(star.getPlanId()), Term::ofAttribute)
        : expandStar(
            star.hasUnparsedTarget()
                ? SqlText.splitName(star.getUnparsedTarget().replaceFirst("\\.\\*$", ""))
                : List.of());
  }

  private List<Term> expandPattern(String text) {
    Matcher quoted = Pattern.compile("(?s)(?:(.+)\\.)?`(.+)`").matcher(text);
    if (!quoted.matches()) {
      return List.of(resolveName(SqlText.splitName(text)));
    }
    Predicate<String> pattern =
        Pattern.compile(quoted.group(2), Pattern.CASE_INSENSITIVE).asMatchPredicate();
    return Lists.filter(
        expandStar(quoted.group(1) == null ? List.of() : List.of(quoted.group(1))),
        term -> pattern.test(term.name()));
  }

  private Term translateCast(Expression.Cast cast) {
    Term value = translateTerm(cast.getExpr());
    DataType declaredType =
        cast.hasType() ? cast.getType() : SchemaParser.parseSchema(cast.getTypeStr());
    Type type = DataTypes.decodeType(declaredType);
    String prefix =
        switch (cast.getEvalMode()) {
          case EVAL_MODE_UNSPECIFIED -> "";
          case EVAL_MODE_TRY -> "TRY_";
          default -> throw Refusals.createUnsupported("A cast with " + cast.getEvalMode());
        };
    String label = SparkVocabulary.formatCast(prefix + "CAST", value.label(), type);
    Term result =
        Term.compose(
            SqlText.declareParts(prefix + SqlText.formatCast(value.sql(), type), declaredType),
            label,
            List.of(value));
    return value.has(Term.Trait.NAMED)
        ? result.withName(value.name()).withTrait(Term.Trait.NAMED, false)
        : result;
  }

  /** A string selects a field of a struct or a value of a map, so its label depends on the type. */
  private Term translateExtraction(Expression.UnresolvedExtractValue extraction) {
    Term container = translateTerm(extraction.getChild());
    Term key = translateTerm(extraction.getExtraction());
    return Term.compose(
        container.formatOperand(Term.Precedence.PRIMARY) + "[" + key.sql() + "]",
        extraction.getExtraction().getLiteral().hasString() && !translation.isMap(scope, container)
            ? container.label() + "." + key.label()
            : container.label() + "[" + key.label() + "]",
        List.of(container, key));
  }

  /** {@code array} is present if the first parameter is its element. */
  Term translateLambda(Expression.LambdaFunction lambda, @Nullable Term array) {
    Map<String, Term> variables = new LinkedHashMap<>();
    for (Expression.UnresolvedNamedLambdaVariable argument : lambda.getArgumentsList()) {
      String name = argument.getNameParts(0);
      variables.put(
          Syntax.foldCase(name),
          Term.compose(translation.createColumn("x").sql(), "namedlambdavariable()", List.of()));
    }
    List<Term> parameters = List.copyOf(variables.values());
    if (array != null) {
      translation.addElementVariable(parameters.getFirst().sql(), array);
    }
    Term body = withScope(scope.withVariables(variables)).translateTerm(lambda.getFunction());
    return Term.compose(
        "(" + Term.joinSql(parameters) + ") -> " + body.sql(),
        "lambdafunction(" + body.label() + ", " + Term.joinLabels(parameters) + ")",
        List.of(body));
  }

  private Term translateSubquery(SubqueryExpression subquery) {
    Frame frame =
        translation.translateNested(translation.getReferencedPlan(subquery.getPlanId()), scope);
    var query =
        new Term(
            "(" + frame.formatQuery() + ")",
            Term.Precedence.PRIMARY,
            "scalarsubquery()",
            "scalarsubquery()",
            frame.block().collectUsedColumns(),
            Set.of(),
            null);
    return switch (subquery.getSubqueryType()) {
      case SUBQUERY_TYPE_SCALAR -> query;
      case SUBQUERY_TYPE_EXISTS ->
          Term.compose("EXISTS " + query.sql(), "exists()", List.of(query));
      case SUBQUERY_TYPE_IN -> {
        List<Expression> arguments = subquery.getInSubqueryValuesList();
        Expression.UnresolvedFunction call = arguments.getFirst().getUnresolvedFunction();
        List<Term> values =
            translateTerms(
                arguments.size() == 1 && call.getFunctionName().equals("struct")
                    ? call.getArgumentsList()
                    : arguments);
        yield Term.compose(
            "(" + Term.joinSql(values) + ") IN " + query.sql(),
            Term.Precedence.PREDICATE,
            "(" + Term.joinLabels(values) + " IN (listquery()))",
            concatenate(values, List.of(query)));
      }
      default ->
          throw Refusals.createUnsupported("A DataFrame as the argument of a table function");
    };
  }
}
