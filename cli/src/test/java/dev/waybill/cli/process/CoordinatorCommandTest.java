package dev.waybill.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;

class CoordinatorCommandTest {
  @Test
  void refusesARetentionThatMayMeanMonths() throws Exception {
    ITypeConverter<?> converter =
        new CommandLine(CoordinatorCommand.class)
            .getCommandSpec()
            .findOption("--result-retention")
            .converters()[0];

    assertThat(converter.convert("3m")).hasToString("PT3M");
    assertThatThrownBy(() -> converter.convert("3M")).hasMessageContaining("'3M' is ambiguous");
  }
}
