package dev.waybill.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.waybill");

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          common,      common
          plan,        common
          storage,     common
          metadata,    common
          function,    common plan
          protocol,    common plan metadata
          sql,         common plan function storage
          execution,   common plan function storage
          shuffle,     common metadata
          coordinator, common plan function storage metadata protocol sql
          server,      common plan function storage sql coordinator
          worker,      common plan storage metadata protocol execution shuffle
          """)
  void dependsOnlyOnLowerModules(String module, String allowedModules) {
    Set<String> usedModules =
        CLASSES.stream()
            .filter(type -> getModule(type.getName()).equals(module))
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .map(dependency -> dependency.getTargetClass().getName())
            .filter(name -> name.startsWith("dev.waybill."))
            .map(ArchitectureTest::getModule)
            .collect(Collectors.toSet());

    assertThat(usedModules).contains(module).isSubsetOf((module + " " + allowedModules).split(" "));
  }

  @Test
  void usesDuckDbOnlyAsTheReference() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.waybill.benchmark..", "dev.waybill.testing..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.duckdb..")
        .check(CLASSES);
  }

  private static String getModule(String className) {
    return className.split("\\.", -1)[2];
  }
}
