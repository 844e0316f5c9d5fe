package dev.waybill.sql.frontend;

import static dev.waybill.sql.frontend.FrontendFixture.analyzeStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class SqlErrorTest {
  @ParameterizedTest
  @CsvFileSource(resources = "/frontend/errors.csv", delimiter = '|', quoteCharacter = '§')
  void reportsPositionAndCause(String markedSql, ErrorCode expectedCode, String expectedCause) {
    assertThatThrownBy(
            () -> analyzeStatement("\uFEFF/* first\r\nline */\r\n" + markedSql.replace("»", "")))
        .hasMessageStartingWith("line 3, column %d: ", markedSql.indexOf('»') + 1)
        .hasMessageContaining(expectedCause)
        .isInstanceOfSatisfying(
            WaybillException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
