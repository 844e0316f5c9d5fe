package dev.waybill.sql.frontend.binder;

import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.parser.SqlParser.ArgumentContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.ComprehensionContext;
import dev.waybill.sql.frontend.parser.SqlParser.IdentifierContext;
import dev.waybill.sql.frontend.parser.SqlParser.ListContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The names that the expressions of one query block can reference, and its deferred values. */
final class Scope {
  /**
   * The references for which an alias of the select list hides a column of an enclosing block. For
   * any other, it is the last resort.
   */
  enum AliasVisibility {
    NONE,
    /** The references outside subqueries. */
    OWN_BLOCK,
    /** The references that select no field. */
    WHOLE_NAMES,
    ALL
  }

  private final @Nullable Scope parent;
  private final Relation input;
  private boolean isLambda;
  private @Nullable Scope caller;
  private Set<Expression> derivedGroupKeys = Set.of();
  private AliasVisibility aliasVisibility = AliasVisibility.ALL;
  private final List<Expression> resolvedValues = new ArrayList<>();
  private final Map<List<Object>, Expression> itemsBySyntaxKey = new HashMap<>();
  private final Set<Column> inputColumns;
  private final Map<String, Expression> aliases = new HashMap<>();
  private final Set<String> ambiguousAliases = new HashSet<>();
  private final Map<Column, DeferredValue> deferredValues = new LinkedHashMap<>();
  private final Map<Object, Column> placeholdersByKey = new HashMap<>();
  private final Map<Column, ParserRuleContext> positions = new HashMap<>();

  Scope(@Nullable Scope parent, Relation input) {
    this.parent = parent;
    this.input = input;
    this.inputColumns = new HashSet<>(input.plan().outputs());
  }

  /** Returns the scope of a block without FROM. */
  static Scope createEmpty(@Nullable Scope parent) {
    return new Scope(parent, Relation.of(LogicalPlans.SINGLE_ROW, List.of()));
  }

  /**
   * Returns the scope of an inlined function, which sees only {@code parameters} and defers its
   * values to this scope.
   */
  Scope enterFunction(List<NamedColumn> parameters) {
    var scope = new Scope(null, new Relation(LogicalPlans.SINGLE_ROW, parameters, List.of()));
    scope.caller = this;
    return scope;
  }

  /** Returns the scope of a lambda's body, which passes its deferred values on to this scope. */
  Scope enterLambda(List<NamedColumn> parameters) {
    List<Column> columns =
        List.copyOf(
            Expressions.findColumns(parameters.stream().map(NamedColumn::getValue).toList()));
    var scope =
        new Scope(this, new Relation(new ConstantRows(List.of(), columns), parameters, List.of()));
    scope.isLambda = true;
    return scope;
  }

  Relation getInput() {
    return input;
  }

  boolean isInputColumn(Column column) {
    return inputColumns.contains(column);
  }

  /** Sets the result of {@link GroupByBinder#findDerivedKeys}. */
  void setDerivedGroupKeys(Set<Expression> keys) {
    derivedGroupKeys = keys;
  }

  boolean isDerivedGroupKey(Expression value) {
    return (!derivedGroupKeys.isEmpty() && derivedGroupKeys.contains(value))
        || (parent != null && parent.isDerivedGroupKey(value));
  }

  void setAliasVisibility(AliasVisibility visibility) {
    aliasVisibility = visibility;
  }

  /**
   * Returns the value of every name whose search has reached this block, in the order of binding.
   */
  List<Expression> getResolvedValues() {
    return resolvedValues;
  }

  /**
   * Resolves a name in the innermost block that has a column for a prefix of {@code nameParts};
   * {@code fieldSelector} applies the other parts. Within a block, the longest prefix wins. An
   * alias takes precedence over an input column for which {@code isShadowed} holds.
   */
  Optional<NamedColumn> resolveName(
      List<String> nameParts,
      Predicate<Expression> isShadowed,
      BiFunction<Expression, String, Expression> fieldSelector) {
    WaybillException fieldError = null;
    for (boolean isLastResort : List.of(false, true)) {
      List<Scope> searchedScopes = new ArrayList<>();
      for (Scope scope = this; scope != null; scope = scope.parent) {
        boolean isOwnBlock = searchedScopes.stream().allMatch(inner -> inner.isLambda);
        searchedScopes.add(scope);
        for (int length = nameParts.size(); length > 0; length--) {
          List<String> fieldNames = nameParts.subList(length, nameParts.size());
          Optional<NamedColumn> column =
              scope.findOwnColumn(
                  nameParts.subList(0, length),
                  isOwnBlock ? isShadowed : _ -> false,
                  isLastResort || scope.exposesAliases(isOwnBlock, fieldNames.isEmpty()));
          if (column.isEmpty()) {
            continue;
          }
          Expression value = column.get().getValue();
          try {
            for (String fieldName : fieldNames) {
              value = fieldSelector.apply(value, fieldName);
            }
          } catch (WaybillException e) {
            // A column without such a field does not hide a table of its name.
            fieldError = fieldError == null ? e : fieldError;
            continue;
          }
          for (Scope searchedScope : searchedScopes) {
            searchedScope.resolvedValues.add(value);
          }
          return fieldNames.isEmpty()
              ? column
              : Optional.of(NamedColumn.of(nameParts.getLast(), value));
        }
      }
    }
    if (fieldError != null) {
      throw fieldError;
    }
    return Optional.empty();
  }

  private boolean exposesAliases(boolean isOwnBlock, boolean isWholeName) {
    return switch (aliasVisibility) {
      case NONE -> false;
      case OWN_BLOCK -> isOwnBlock;
      case WHOLE_NAMES -> isWholeName;
      case ALL -> true;
    };
  }

  private Optional<NamedColumn> findOwnColumn(
      List<String> nameParts, Predicate<Expression> isShadowed, boolean includesAliases) {
    Expression alias =
        includesAliases && nameParts.size() == 1
            ? aliases.get(Syntax.foldCase(nameParts.getFirst()))
            : null;
    if (alias != null
        && listMatches(nameParts).stream().map(NamedColumn::getValue).allMatch(isShadowed)) {
      if (isAmbiguousAlias(nameParts.getFirst())) {
        throw createAmbiguityError(nameParts);
      }
      return Optional.of(NamedColumn.of(nameParts.getFirst(), alias));
    }
    return findInputColumn(nameParts).or(() -> findSeriesColumn(nameParts));
  }

  /** As in PostgreSQL, the table alias of a series or of UNNEST also names its value. */
  private Optional<NamedColumn> findSeriesColumn(List<String> alias) {
    return input.columns().stream()
        .filter(column ->
            (ConstantTableBinder.SERIES_FUNCTIONS.contains(column.name())
                    || column.name().equals("unnest"))
                && column.matchesQualifier(alias))
        .findFirst()
        .map(column -> column.withSpelling(alias.getLast()));
  }

  private List<NamedColumn> listMatches(List<String> nameParts) {
    return input.columns().stream().filter(column -> column.matchesName(nameParts)).toList();
  }

  /** Returns whether {@code syntax} has a name that is both an alias and an input column. */
  boolean containsAliasedColumn(ParserRuleContext syntax) {
    return (isLambda && parent != null)
        ? parent.containsAliasedColumn(syntax)
        : Syntax.findNodes(syntax, ColumnReferenceContext.class).stream()
            .map(reference -> Syntax.getIdentifier(reference.name().identifier()))
            .anyMatch(name ->
                aliases.containsKey(Syntax.foldCase(name))
                    && !listMatches(List.of(name)).isEmpty());
  }

  /** Returns the input column {@code nameParts} of this block, or throws if it has several. */
  Optional<NamedColumn> findInputColumn(List<String> nameParts) {
    List<NamedColumn> matches = listMatches(nameParts);
    if (matches.size() > 1) {
      throw new WaybillException(
          ErrorCode.INVALID_QUERY,
          "Column \"%s\" is ambiguous: it matches %s"
              .formatted(
                  String.join(".", nameParts.stream().map(AddedColumns::getDeclaredName).toList()),
                  matches.stream()
                      .map(NamedColumn::getQualifiedName)
                      .collect(Collectors.joining(" and "))));
    }
    if (matches.stream()
        .anyMatch(column -> column.duplication() == NamedColumn.Duplication.AMBIGUOUS)) {
      throw createAmbiguityError(nameParts);
    }
    return matches.stream().findFirst();
  }

  private static WaybillException createAmbiguityError(List<String> nameParts) {
    return new WaybillException(
        ErrorCode.INVALID_QUERY,
        "Column \"%s\" is ambiguous: several items of a select list have this name"
            .formatted(String.join(".", nameParts)));
  }

  void markAmbiguousAlias(String name) {
    ambiguousAliases.add(Syntax.foldCase(name));
  }

  boolean isAmbiguousAlias(String name) {
    return ambiguousAliases.contains(Syntax.foldCase(name));
  }

  /**
   * Makes the name of each of {@code items} an alias, except that an ambiguous one yields to an
   * input column.
   */
  void addOutputAliases(List<NamedColumn> items) {
    for (NamedColumn item : items) {
      if (item.isReadable() && item.duplication() != NamedColumn.Duplication.AMBIGUOUS) {
        Expression previous = aliases.putIfAbsent(Syntax.foldCase(item.name()), item.getValue());
        if (previous != null && !previous.equals(item.getValue())) {
          markAmbiguousAlias(item.name());
        }
      }
    }
    ambiguousAliases.stream()
        .filter(name -> !listMatches(List.of(name)).isEmpty())
        .forEach(aliases::remove);
  }

  /** Makes the name of each of {@code items} an alias, if it has no other meaning. */
  void addMissingAliases(List<NamedColumn> items) {
    Set<String> columnNames =
        streamVisibleColumns()
            .flatMap(column -> Stream.of(Syntax.foldCase(column.name()), column.qualifier()))
            .collect(Collectors.toSet());
    for (NamedColumn item : items) {
      String name = Syntax.foldCase(item.name());
      if (item.isReadable() && !columnNames.contains(name)) {
        aliases.putIfAbsent(name, item.getValue());
      }
    }
  }

  /** Returns the input columns of this block and the enclosing ones. */
  Stream<NamedColumn> streamVisibleColumns() {
    return Stream.concat(
        input.columns().stream(), parent == null ? Stream.empty() : parent.streamVisibleColumns());
  }

  List<NamedColumn> listInputColumns(List<String> qualifierParts) {
    return input.columns().stream()
        .filter(column -> column.matchesQualifier(qualifierParts))
        .toList();
  }

  /** Returns the columns of a table of the innermost enclosing block that has it. */
  List<NamedColumn> listOuterColumns(List<String> qualifierParts) {
    if (parent == null) {
      return List.of();
    }
    List<NamedColumn> columns = parent.listInputColumns(qualifierParts);
    return columns.isEmpty() ? parent.listOuterColumns(qualifierParts) : columns;
  }

  void addAlias(String name, Expression value) {
    aliases.put(Syntax.foldCase(name), value);
  }

  /** Lets ORDER BY repeat a select item, given by {@link StatementParameters#createSyntaxKey}. */
  void addItem(List<Object> syntaxKey, Expression value) {
    itemsBySyntaxKey.put(syntaxKey, value);
  }

  Optional<Expression> findItem(List<Object> syntaxKey) {
    return Optional.ofNullable(itemsBySyntaxKey.get(syntaxKey));
  }

  Optional<Expression> findAlias(String name) {
    return Optional.ofNullable(aliases.get(Syntax.foldCase(name)));
  }

  /** Returns the innermost block that provides one of {@code columns}. */
  Optional<Scope> findOwner(Set<Column> columns) {
    if (columns.stream()
        .anyMatch(column -> isInputColumn(column) || deferredValues.containsKey(column))) {
      return Optional.of(this);
    }
    return parent == null ? Optional.empty() : parent.findOwner(columns);
  }

  /** Returns the placeholder of {@code value}. Values with an equal {@code key} share one. */
  Column deferValue(
      Object key, DeferredValue value, Column newPlaceholder, ParserRuleContext syntax) {
    if (caller != null) {
      return caller.deferValue(key, value, newPlaceholder, syntax);
    } else if (isLambda && parent != null) {
      if (namesInputColumn(syntax instanceof QueryContext ? syntax.getParent() : syntax)) {
        throw createUnsupported(
            syntax,
            "A subquery, aggregate, window function or UNNEST over a parameter in a lambda");
      }
      return parent.deferValue(key, value, newPlaceholder, syntax);
    }
    Column placeholder = placeholdersByKey.computeIfAbsent(key, _ -> newPlaceholder);
    deferredValues.putIfAbsent(placeholder, value);
    positions.put(placeholder, syntax);
    return placeholder;
  }

  @Nullable DeferredValue getDeferredValue(Column placeholder) {
    return deferredValues.get(placeholder);
  }

  /** Returns the deferred values of one kind by placeholder, in the order of binding. */
  <T> Map<Column, T> getDeferredValues(Class<T> valueClass) {
    Map<Column, T> values = new LinkedHashMap<>();
    deferredValues.forEach((placeholder, value) -> {
      if (valueClass.isInstance(value)) {
        values.put(placeholder, valueClass.cast(value));
      }
    });
    return values;
  }

  /** Records the first reference to each column of {@code value} outside an aggregate. */
  void recordReference(Expression value, ParserRuleContext syntax) {
    for (Column column : Expressions.findColumns(value)) {
      findOwner(Set.of(column)).ifPresent(owner -> owner.positions.putIfAbsent(column, syntax));
    }
  }

  /** Returns an error at the position of an input column or placeholder. */
  WaybillException createError(Column column, String message) {
    ParserRuleContext syntax = positions.get(column);
    return syntax == null
        ? new WaybillException(ErrorCode.INVALID_QUERY, message)
        : createInvalid(syntax, message);
  }

  String getColumnName(Column column) {
    return input.columns().stream()
        .filter(named ->
            named.isReadable() && Expressions.findColumns(named.getValue()).contains(column))
        .map(AddedColumns::getDeclaredName)
        .findFirst()
        .orElseThrow();
  }

  private boolean namesInputColumn(ParserRuleContext syntax) {
    return Syntax.findNodes(syntax, ColumnReferenceContext.class).stream()
        .filter(reference -> !isInnerParameter(reference, syntax))
        .map(reference -> Syntax.getNameParts(reference.name()).subList(0, 1))
        .anyMatch(name -> input.columns().stream().anyMatch(column -> column.matchesName(name)));
  }

  /**
   * Returns whether a lambda or comprehension within {@code root} declares the name of {@code
   * reference}.
   */
  private static boolean isInnerParameter(
      ColumnReferenceContext reference, ParserRuleContext root) {
    String name = Syntax.getIdentifier(reference.name().identifier());
    for (ParserRuleContext ancestor = reference;
        !ancestor.equals(root);
        ancestor = ancestor.getParent()) {
      ParserRuleContext node = ancestor;
      List<IdentifierContext> parameters =
          switch (node.getParent()) {
            case ArgumentContext argument when argument.lambdaParameters() != null ->
                argument.lambdaParameters().identifier();
            case ListContext list
                when list.comprehension() != null && node.equals(list.expressions()) ->
                list.comprehension().identifier();
            case ComprehensionContext clause when node.equals(clause.condition) ->
                clause.identifier();
            default -> List.of();
          };
      if (parameters.stream().map(Syntax::getIdentifier).anyMatch(name::equalsIgnoreCase)) {
        return true;
      }
    }
    return false;
  }
}
