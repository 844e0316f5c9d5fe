package dev.waybill.sql.frontend;

import dev.waybill.common.type.Field;
import java.util.List;
import java.util.Set;

/**
 * The interface of a prepared statement.
 *
 * @param resultFields empty for a statement that returns no rows. The type of arithmetic on a
 *     parameter can be wider at execution, because it depends on the value
 * @param writtenNames the names of {@code resultFields} without the suffixes that make them unique
 * @param parameters ordered by number or else by first occurrence, each with the type that its
 *     context implies, or VARCHAR
 * @param exactParameterNames the parameters whose value is converted to exactly that type, by a
 *     cast or LIMIT, or is compared with integers that exceed a double. Other values may have a
 *     wider type
 * @param comparedParameterNames the parameters that are only compared. A rounded double fails the
 *     query if the rounding can change a comparison
 * @param resultNullability for a query in Spark SQL, the text of each result field's {@code
 *     Nullability}
 */
public record StatementDescription(
    List<Field> resultFields,
    List<String> writtenNames,
    List<Field> parameters,
    Set<String> exactParameterNames,
    Set<String> comparedParameterNames,
    List<String> resultNullability) {}
