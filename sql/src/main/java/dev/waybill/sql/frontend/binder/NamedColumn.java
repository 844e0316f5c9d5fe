package dev.waybill.sql.frontend.binder;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.function.dialect.Dialect;
import dev.waybill.plan.expression.Expression;
import dev.waybill.sql.frontend.parser.Syntax;
import java.util.List;
import java.util.function.Supplier;

/**
 * A column as SQL text can reference it.
 *
 * @param qualifier the lower-case name or alias of its table; empty if it has none
 * @param requiresQualifier whether a USING join has replaced it by a merged column
 * @param duplication whether its query has other columns of the same name
 * @param valueSupplier throws for a column of an unsupported type, which a query may pass through
 *     {@code *} as long as nothing reads it
 */
record NamedColumn(
    String qualifier,
    String name,
    boolean requiresQualifier,
    Duplication duplication,
    boolean isReadable,
    Supplier<Expression> valueSupplier) {

  enum Duplication {
    NONE,
    /** A later column has the same name and another value, so no reference may use the name. */
    AMBIGUOUS,
    /** A numeric suffix has made the name unique. */
    SUFFIXED
  }

  static NamedColumn of(String name, Expression value) {
    return new NamedColumn("", name, false, Duplication.NONE, true, () -> value);
  }

  static NamedColumn ofUnreadable(String name, String errorMessage) {
    return new NamedColumn(
        "",
        name,
        false,
        Duplication.NONE,
        false,
        () -> {
          throw new WaybillException(ErrorCode.UNSUPPORTED_FEATURE, errorMessage);
        });
  }

  Expression getValue() {
    return valueSupplier.get();
  }

  NamedColumn withName(String newQualifier, String newName) {
    return new NamedColumn(
        newQualifier,
        newName,
        false,
        newName.equals(name) ? duplication : Duplication.NONE,
        isReadable,
        valueSupplier);
  }

  NamedColumn withSuffixedName(String newQualifier, String newName) {
    return new NamedColumn(
        newQualifier, newName, false, Duplication.SUFFIXED, isReadable, valueSupplier);
  }

  NamedColumn withDuplication(Duplication newDuplication) {
    return new NamedColumn(
        qualifier, name, requiresQualifier, newDuplication, isReadable, valueSupplier);
  }

  NamedColumn withSpelling(String spelling) {
    return new NamedColumn(
        qualifier, spelling, requiresQualifier, duplication, isReadable, valueSupplier);
  }

  NamedColumn withRequiredQualifier() {
    return new NamedColumn(qualifier, name, true, duplication, isReadable, valueSupplier);
  }

  /** Returns whether a reference with these qualifier parts, which may be none, can see it. */
  boolean matchesQualifier(List<String> parts) {
    return parts.isEmpty()
        ? !requiresQualifier
        : ("." + qualifier).endsWith("." + Syntax.foldCase(String.join(".", parts)));
  }

  boolean matchesName(List<String> parts) {
    return name.equalsIgnoreCase(parts.getLast())
        && matchesQualifier(parts.subList(0, parts.size() - 1));
  }

  /** Returns the name without the suffix that has made it unique. */
  String getWrittenName() {
    return duplication == Duplication.SUFFIXED ? name.replaceFirst("_\\d+$", "") : name;
  }

  String getQualifiedName() {
    String declaredName = AddedColumns.getDeclaredName(name);
    return qualifier.isEmpty() ? declaredName : qualifier + "." + declaredName;
  }

  String describeType(Dialect dialect) {
    return isReadable() ? dialect.formatType(getValue()) : "UNSUPPORTED";
  }
}
