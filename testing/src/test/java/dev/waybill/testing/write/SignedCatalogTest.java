package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.testing.CommandProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A REST catalog that verifies the SigV4 signature of each request. */
class SignedCatalogTest {
  private static final String VARIABLE = "WAYBILL_CATALOG_LAKE_CREDENTIAL";

  @TempDir Path directory;
  private final SignatureFilter filter = new SignatureFilter();
  private TestRestCatalog server;
  private String url;

  @BeforeEach
  void startCatalog() throws IOException {
    server = new TestRestCatalog(directory.resolve("warehouse"));
    server.addFilter(filter);
    url =
        server.getUrl()
            + "?warehouse=1:lake/a%20b&rest.signing-name=glue&rest.signing-region=eu-west-1";
  }

  @AfterEach
  void stopCatalog() {
    server.close();
  }

  @Test
  @Timeout(180)
  void writesWithTheDefaultCredentials() {
    String script =
        """
        CREATE TABLE lake.db."größe 1" AS SELECT 1 AS v; UPDATE lake.db."größe 1" SET v = v + 1;
        ALTER TABLE lake.db."größe 1" ADD "höhe" INTEGER; VACUUM lake.db."größe 1" RETAIN 0 DAYS;
        SELECT v * 21 AS answer FROM lake.db."größe 1"; DROP TABLE lake.db."größe 1";
        """;
    Map<String, String> environment =
        Map.of(
            "AWS_ACCESS_KEY_ID",
            SignatureFilter.ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY",
            SignatureFilter.SECRET_KEY,
            "LC_ALL",
            "C.UTF-8");

    try (CommandProcess command =
        CommandProcess.startWithEnvironment(
            environment,
            "sql",
            "--workers=1",
            "--worker-threads=2",
            "--worker-memory=512m",
            "--catalog=lake=" + url + "&rest.sigv4-enabled=true",
            "--format=csv",
            "-c",
            script)) {
      assertThat(command.waitForExit().assertSuccess().output()).contains("answer\n42\n");
    }
    assertThat(server.catalog.listTables(Namespace.of("db"))).isEmpty();
  }

  @Test
  void usesTheTemporaryCredentialsOfOneCatalog() {
    filter.sessionToken = "session";
    var _ = server.catalog.createTable(TableIdentifier.of("db", "t"), CommitFixture.SCHEMA);

    assertThat(
            listTableNames(
                Map.of(
                    VARIABLE,
                    SignatureFilter.ACCESS_KEY + ":" + SignatureFilter.SECRET_KEY,
                    "WAYBILL_CATALOG_LAKE_TOKEN",
                    "session")))
        .containsExactly("lake.db.t");
  }

  @ParameterizedTest
  @CsvSource({"AKIDTEST:mistyped, PERMISSION_DENIED", "mistyped, INVALID_ARGUMENT"})
  void reportsAWrongSecretWithoutRepeatingIt(String credential, ErrorCode code) {
    assertThatThrownBy(() -> listTableNames(Map.of(VARIABLE, credential)))
        .hasFieldOrPropertyWithValue("code", code)
        .hasMessageContaining("catalog lake")
        .hasMessageNotContaining("mistyped");
  }

  @Test
  void refusesInvalidUrls() {
    assertThatThrownBy(() ->
            IcebergCatalogs.validateCatalogs(Map.of("lake", url + "&rest.secret-access-key=x")))
        .hasMessageContaining("must not contain AWS credentials");
    assertThatThrownBy(() ->
            IcebergCatalogs.validateCatalogs(
                Map.of("lake", server.getUrl() + "?rest.auth.type=sigv4")))
        .hasMessageContaining("requires rest.signing-region");
    assertThatThrownBy(
            () -> IcebergCatalogs.validateAddedCatalog("lake", url + "&rest.auth.type=sigv4"))
        .hasMessageContaining("only the parameters warehouse and prefix");
  }

  private List<String> listTableNames(Map<String, String> environment) {
    return new IcebergCatalogs(Map.of("lake", url + "&rest.auth.type=sigv4"), environment)
        .listTableNames();
  }
}
