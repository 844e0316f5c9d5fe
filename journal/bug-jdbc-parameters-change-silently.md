# JDBC decimals change without an error (open)

Found by the independent tester of documented caveats (a model), with `bugs/caveats/jdbc_parameters_change_silently.py`.

**Symptom.** `setBigDecimal` with more than 15 digits beside a number is rounded to a double. For `?::BIGINT`, a
fraction is truncated and a value beyond 64 bits wraps.

**Cause.** Arrow's driver converts each value to the type that the server declared before it knew the setter. The server
receives the same bytes for 0.1 and 0.10000000000000000001.

**Fix.** None. The converters of driver 19.0.0 for numbers, text, binary values, lists, structs, maps and unions were
read for a type that accepts `setInt` and keeps a `BigDecimal`, and there is none. Write `?::DECIMAL(38, s)`, or
`?::VARCHAR::BIGINT` with `setString`.

**Rejected.** Declaring a decimal, text or the strict 64-bit type makes `setInt` and the other documented setters fail,
also for `id = ?` and `LIMIT ?`.

**Cost.** None.

**Test.** `JdbcDriverTest.failsToKeepTheDigitsOfADecimalBeyondADouble` is an expected failure.
