package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.attachPosition;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.sql.frontend.nullability.Nullability;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlParser;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ExpressionItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionCallContext;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.SqlParser.NumberLiteralContext;
import dev.waybill.sql.frontend.parser.SqlParser.RenamingContext;
import dev.waybill.sql.frontend.parser.SqlParser.ReplacementContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectClauseContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnaryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** The bound items of a SELECT clause, and the references to them by position or name. */
final class SelectList {
  private final ExpressionBinder binder;
  private final Scope scope;
  private final List<NamedColumn> items = new ArrayList<>();

  private final List<ParserRuleContext> groupingSetKeys;
  private final Set<Expression> groupedItemValues = new HashSet<>();
  private final IdentityHashMap<NamedColumn, Nullability> nullabilityByItem =
      new IdentityHashMap<>();
  private boolean hasStar;

  /** Without a SELECT clause, the list is {@code *}. */
  SelectList(ExpressionBinder binder, SelectContext select) {
    SelectClauseContext syntax = select.selectClause();
    this.groupingSetKeys = GroupByBinder.listGroupingSetKeys(select.groupBy());
    this.binder = binder;
    this.scope = binder.getScope();
    if (!groupingSetKeys.isEmpty()) {
      binder.getState().markNullable(scope.getInput().columns());
    }
    if (syntax == null) {
      items.addAll(AddedColumns.selectOutputs(select, scope.listInputColumns(List.of())));
      AddedColumns.moveToEnd(items);
      return;
    }
    for (SelectItemContext item : syntax.selectItem()) {
      if (item instanceof StarItemContext star) {
        items.addAll(AddedColumns.selectOutputs(select, expandStar(star)));
        hasStar = true;
      } else {
        items.addAll(bindColumns((ExpressionItemContext) item));
      }
    }
    AddedColumns.moveToEnd(items);
    if (items.isEmpty()) {
      throw createInvalid(syntax, "EXCLUDE removes every column of the select list");
    }
  }

  boolean hasStar() {
    return hasStar;
  }

  List<NamedColumn> getItems() {
    return items;
  }

  Nullability getNullability(NamedColumn item) {
    Nullability own = nullabilityByItem.get(item);
    return own != null ? own : binder.getState().getNullability().getValue(item.getValue());
  }

  boolean hasGroupingSets() {
    return !groupingSetKeys.isEmpty();
  }

  List<Expression> getValues() {
    return items.stream().map(NamedColumn::getValue).toList();
  }

  /** Returns the item at the position that {@code syntax} states, if it is an integer literal. */
  Optional<Expression> findByPosition(ParserRuleContext syntax) {
    ParserRuleContext node = Syntax.unwrapExpression(syntax);
    if (!(node instanceof NumberLiteralContext || node instanceof UnaryContext)
        || !node.getText().matches("-?\\d{1,18}")) {
      return Optional.empty();
    }
    long position = Long.parseLong(node.getText());
    if (position < 1 || position > items.size()) {
      throw createInvalid(
          syntax,
          "Position %d is not in the select list; expected 1 to %d"
              .formatted(position, items.size()));
    }
    return Optional.of(items.get((int) position - 1).getValue());
  }

  /** Returns the item with the alias or name {@code syntax}, if it is an unqualified name. */
  Optional<Expression> findByName(ParserRuleContext syntax) {
    if (!(Syntax.unwrapExpression(syntax) instanceof ColumnReferenceContext reference)
        || !reference.name().label().isEmpty()) {
      return Optional.empty();
    }
    String name = Syntax.getIdentifier(reference.name().identifier());
    if (scope.isAmbiguousAlias(name)) {
      return Optional.empty();
    }
    List<Expression> matches =
        items.stream()
            .filter(item -> item.name().equalsIgnoreCase(name))
            .map(NamedColumn::getValue)
            .distinct()
            .toList();
    return scope
        .findAlias(name)
        .or(() -> matches.size() == 1 ? Optional.of(matches.getFirst()) : Optional.empty());
  }

  /**
   * Returns the first item with the alias {@code syntax}, if several have it and no input column
   * does.
   */
  Optional<Expression> findFirstOfRepeatedAlias(ParserRuleContext syntax) {
    String name = Syntax.getIdentifier(syntax);
    if (!(Syntax.unwrapExpression(syntax) instanceof ColumnReferenceContext)
        || !scope.isAmbiguousAlias(name)
        || scope.findInputColumn(List.of(name)).isPresent()) {
      return Optional.empty();
    }
    return items.stream()
        .filter(item -> item.name().equalsIgnoreCase(name))
        .findFirst()
        .map(NamedColumn::getValue);
  }

  /** A generator, or UNNEST of a struct, can yield several columns. */
  private List<NamedColumn> bindColumns(ExpressionItemContext syntax) {
    Optional<List<NamedColumn>> generated =
        Syntax.unwrapExpression(syntax.expression()) instanceof FunctionCallContext call
            ? attachPosition(
                call, () -> binder.getState().getQueryRules().bindGenerator(binder, syntax, call))
            : Optional.empty();
    if (generated.isEmpty() && syntax.columnNames() != null) {
      throw createInvalid(syntax.columnNames(), "A list of aliases requires a generator");
    }
    // In Spark, an earlier alias takes precedence unless the generator has a single alias.
    boolean yieldsToAliases =
        generated.isPresent()
            && syntax.label() == null
            && syntax.identifier() == null
            && !scope.getDeferredValues(DeferredValue.GeneratorValue.class).isEmpty();
    generated.orElse(List.of()).stream()
        .filter(column -> !yieldsToAliases || scope.findAlias(column.name()).isEmpty())
        .forEach(this::addAlias);
    if (generated.isPresent()) {
      return generated.get();
    }
    NamedColumn item = bindItem(syntax);
    NullabilityTracker tracker = binder.getState().getNullability();
    if (tracker.isEnabled()) {
      tracker.recordAlias(item.getValue(), syntax.expression());
      nullabilityByItem.put(item, tracker.getExpression(syntax.expression()));
    }
    return List.of(item);
  }

  private void addAlias(NamedColumn item) {
    if (binder.getState().getQueryRules().rejectsAmbiguity()
        && scope
            .findAlias(item.name())
            .filter(value -> !value.equals(item.getValue()))
            .isPresent()) {
      scope.markAmbiguousAlias(item.name());
    }
    scope.addAlias(item.name(), item.getValue());
  }

  private NamedColumn bindItem(ExpressionItemContext syntax) {
    Expression value = binder.bindExpression(syntax.expression());
    ParserRuleContext alias = syntax.label() != null ? syntax.label() : syntax.identifier();
    if (alias != null) {
      checkNumberSuffix(syntax);
      NamedColumn item = separateGroupKey(NamedColumn.of(Syntax.getIdentifier(alias), value));
      addAlias(item);
      return item;
    }
    Optional<NamedColumn> column =
        Syntax.unwrapExpression(syntax.expression()) instanceof ColumnReferenceContext reference
            ? binder
                .findColumn(Syntax.getNameParts(reference.name()))
                .map(found ->
                    found.withSpelling(
                        binder
                            .getState()
                            .getQueryRules()
                            .nameReference(
                                found.name(), Syntax.getNameParts(reference.name()).getLast())))
            : Optional.empty();
    return separateGroupKey(
        column.orElseGet(() ->
            NamedColumn.of(
                binder.getState().getQueryRules().nameExpression(syntax.expression(), scope),
                value)));
  }

  /** Rejects {@code 0x1F} and {@code 10k}, which are a number and an alias to the parser. */
  private static void checkNumberSuffix(ExpressionItemContext item) {
    Token lastToken = item.expression().getStop();
    if (lastToken.getType() == SqlParser.NUMBER
        && lastToken.getStopIndex() + 1 == item.getStop().getStartIndex()
        && item.getStop().getType() != SqlParser.QUOTED_IDENTIFIER) {
      throw createInvalid(item, "Invalid number " + lastToken.getText() + item.getStop().getText());
    }
  }

  /**
   * Equal items that GROUP BY references separately are separate keys, because a grouping set can
   * contain one without the other. Keys are identified by their expression, so a cast to the same
   * type distinguishes them.
   */
  private NamedColumn separateGroupKey(NamedColumn item) {
    if (groupingSetKeys.stream().noneMatch(key -> referencesNextItem(key, item))) {
      return item;
    }
    Expression value = item.getValue();
    // A literal inside an expression never stands for a key.
    while ((value instanceof Literal literal && !literal.isNull())
        || !groupedItemValues.add(value)) {
      value = SpecialForms.createCast(value, value.type());
    }
    return NamedColumn.of(item.name(), value);
  }

  private boolean referencesNextItem(ParserRuleContext key, NamedColumn item) {
    if (!(key instanceof ColumnReferenceContext reference)) {
      return key.getText().equals(Integer.toString(items.size() + 1));
    }
    return Syntax.getObjectName(reference.name()).equalsIgnoreCase(item.name())
        && scope.getInput().columns().stream()
            .filter(column -> column.matchesName(List.of(item.name())))
            .allMatch(column -> column.getValue().equals(item.getValue()));
  }

  private List<NamedColumn> expandStar(StarItemContext star) {
    List<NamedColumn> columns = StarColumns.listColumns(binder, star.name(), star);
    Map<NamedColumn, NamedColumn> results = new LinkedHashMap<>();
    columns.forEach(column -> results.put(column, column));
    if (star.replace() != null) {
      for (ReplacementContext replacement : star.replace().replacement()) {
        String name = Syntax.getIdentifier(replacement.label());
        NamedColumn result = NamedColumn.of(name, binder.bindExpression(replacement.expression()));
        findMatches(columns, List.of(name), replacement.label())
            .forEach(column -> results.put(column, result));
      }
    }
    if (star.rename() != null) {
      for (RenamingContext renaming : star.rename().renaming()) {
        findMatches(columns, Syntax.getNameParts(renaming.name()), renaming)
            .forEach(column ->
                results.computeIfPresent(
                    column,
                    (_, result) -> result.withName("", Syntax.getIdentifier(renaming.label()))));
      }
    }
    if (star.exclude() != null) {
      for (NameContext name : star.exclude().name()) {
        findMatches(columns, Syntax.getNameParts(name), name).forEach(results::remove);
      }
    }
    results.values().stream()
        .filter(NamedColumn::isReadable)
        .forEach(column -> scope.recordReference(column.getValue(), star));
    return List.copyOf(results.values());
  }

  static List<NamedColumn> findMatches(
      List<NamedColumn> columns, List<String> nameParts, ParserRuleContext syntax) {
    String name = String.join(".", nameParts);
    List<NamedColumn> matches =
        columns.stream()
            .filter(column -> column.matchesName(nameParts) || column.name().equalsIgnoreCase(name))
            .toList();
    if (matches.isEmpty()) {
      throw createInvalid(
          syntax,
          Suggestions.describeUnknownName("Column", name, columns.stream().map(NamedColumn::name)));
    }
    return matches;
  }
}
