package dev.waybill.sql.frontend;

import dev.waybill.common.type.Field;
import java.util.List;

/**
 * The interface of a prepared statement.
 *
 * @param resultFields empty for CREATE, DROP and EXPLAIN. The type of arithmetic on a parameter can
 *     be wider at execution, because it depends on the value
 * @param parameters in the order of their first occurrence, each with the type that its context
 *     implies, or VARCHAR
 */
public record StatementDescription(List<Field> resultFields, List<Field> parameters) {}
