package dev.waybill.sql.frontend;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lower-case names of the tables and views in the text of a statement.
 *
 * @param readNames excludes common table expressions, and does not expand views
 */
public record StatementNames(
    @Nullable String createdName, @Nullable String droppedName, Set<String> readNames) {}
