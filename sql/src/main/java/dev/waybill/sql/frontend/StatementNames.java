package dev.waybill.sql.frontend;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The lower-case names of the tables, views and parameters in the text of a statement.
 *
 * @param keepsExisting whether the statement has IF NOT EXISTS
 * @param droppedName present together with {@code createdName} for a rename
 * @param readNames excludes common table expressions, and does not expand views
 * @param functionNames the catalog names of all called functions, whether or not they are stored
 */
public record StatementNames(
    @Nullable String createdName,
    boolean createsView,
    boolean isTemporary,
    boolean keepsExisting,
    @Nullable String droppedName,
    @Nullable String modifiedName,
    Set<String> readNames,
    Set<String> parameterNames,
    Set<String> functionNames) {
  /**
   * Returns these names, in which the functions that {@code isStored} accepts are read like views.
   */
  public StatementNames addFunctions(Predicate<String> isStored) {
    Set<String> names = new LinkedHashSet<>(readNames);
    functionNames.stream().filter(isStored).forEach(names::add);
    return new StatementNames(
        createdName,
        createsView,
        isTemporary,
        keepsExisting,
        droppedName,
        modifiedName,
        names,
        parameterNames,
        Set.of());
  }

  /** Returns {@code name} in the schema {@code temp}. */
  public static String qualifyTemporaryName(String name) {
    return name.startsWith("temp.") ? name : "temp." + name;
  }

  /** Returns these names as the binder resolves them. */
  public StatementNames resolveNames(UnaryOperator<String> resolver) {
    return new StatementNames(
        createdName == null
            ? null
            : resolver.apply(isTemporary ? qualifyTemporaryName(createdName) : createdName),
        createsView,
        isTemporary,
        keepsExisting,
        droppedName == null ? null : resolver.apply(droppedName),
        modifiedName == null ? null : resolver.apply(modifiedName),
        new LinkedHashSet<>(readNames.stream().map(resolver).toList()),
        parameterNames,
        functionNames);
  }
}
