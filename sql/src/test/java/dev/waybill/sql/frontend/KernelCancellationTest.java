package dev.waybill.sql.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.vector.Batch;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Project;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cancellation ends the evaluation of a single row. */
class KernelCancellationTest {
  /** More than the calls of any expression here, each of which checks once. */
  private static final int UNCANCELED_CHECK_COUNT = 50;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          default; levenshtein(repeat('a', 1000), repeat('b', 1000))
          default; jaro_similarity(repeat('a', 1000), repeat('b', 1000))
          default; list_filter(range(1000), x -> list_contains(range(1000), x + 1))
          default; list_reduce(range(1000), (a, b) -> b)
          default; repeat('a', 1000) LIKE '%' || repeat('a_', 100) || 'b'
          default; contains(repeat('a', 2000), repeat('a', 500) || 'ba')
          default; replace(repeat('a', 2000), repeat('a', 500) || 'b', '')
          default; translate(repeat('a', 2000), repeat('b', 2000), '')
          default; regexp_matches(repeat('a', 2000), '(a|b)*c')
          spark; 'a' RLIKE repeat('(|)', 26) || '(?!)'
          spark; '' RLIKE repeat('^?', 26) || '(?!)'
          spark; split('a', '(((){1000}){1000}){100}b')
          spark; repeat('a', 60) RLIKE '(.*a){5}b'
          """)
  void checksForCancellationWithinARow(String dialect, String text) {
    var query =
        (AnalyzedStatement.Query)
            FrontendFixture.analyzeInDialect(
                "SELECT " + text, Map.of("sql.dialect", dialect), Map.of());
    Expression expression =
        query.root().findNodes(Project.class).stream()
            .flatMap(project -> project.expressions().stream())
            .filter(value -> !(value instanceof Column))
            .findFirst()
            .orElseThrow();
    var checkCount = new AtomicInteger();
    assertThatThrownBy(() ->
            Cancellation.runCancelable(
                () -> checkCount.incrementAndGet() > UNCANCELED_CHECK_COUNT,
                () ->
                    ExpressionCompiler.compileEvaluator(expression, List.of())
                        .evaluate(new Batch(1))))
        .satisfies(error ->
            assertThat(WaybillException.from(error).getCode()).isEqualTo(ErrorCode.CANCELED));
  }
}
