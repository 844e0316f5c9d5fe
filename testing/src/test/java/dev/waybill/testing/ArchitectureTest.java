package dev.waybill.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.AccessTarget.CodeUnitAccessTarget;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.waybill.plan.expression.FunctionHandle;
import dev.waybill.plan.expression.WindowHandle;
import java.util.Set;
import java.util.function.Predicate;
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
          arrow,       common
          plan,        common
          storage,     common
          metadata,    common
          function,    common plan
          protocol,    common plan metadata
          sql,         common plan function storage
          execution,   common arrow plan function storage
          shuffle,     common metadata
          state,       common plan storage metadata protocol sql
          write,       common plan function storage protocol state
          planning,    common plan function storage protocol sql state write
          run,         common plan storage protocol sql state write planning
          scheduler,   common plan storage metadata protocol sql state write planning run
          coordinator, common storage protocol sql state write planning run scheduler
          server,      common arrow plan function storage sql state coordinator
          connect,     common arrow plan function storage sql state run coordinator server
          worker,      common plan storage metadata protocol execution shuffle
          """)
  void dependsOnlyOnLowerModules(String module, String allowedModules) {
    Set<String> usedModules =
        CLASSES.stream()
            .filter(type -> getModule(type).equals(module))
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .map(dependency -> dependency.getTargetClass().getBaseComponentType())
            .filter(type -> type.getName().startsWith("dev.waybill."))
            .map(ArchitectureTest::getModule)
            .collect(Collectors.toSet());

    assertThat(usedModules).isNotEmpty().isSubsetOf((module + " " + allowedModules).split(" "));
  }

  @Test
  void hasNoPackageCycles() {
    slices().matching("dev.waybill.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void readsFieldsOfOldFormatsOnlyInTheMigrationPackage() {
    Set<String> accessors = Set.of("getFingerprint", "getTypeKind", "getPrecision", "getScale");

    assertThat(
            findAccessingClasses(target ->
                target.getOwner().getPackageName().equals("dev.waybill.coordinator.record")
                    && accessors.contains(target.getName())))
        .filteredOn(name -> !name.contains(".coordinator.record."))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(name).contains(".coordinator.migration."));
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

  @Test
  void resolvesFunctionNamesOnlyInTheBinder() {
    Set<String> registries =
        Set.of("FunctionRegistry", "FunctionLibrary", "AggregateFunctions", "WindowFunctions");

    assertThat(
            findAccessingClasses(target ->
                registries.contains(target.getOwner().getSimpleName())
                    && target.getRawParameterTypes().stream()
                        .anyMatch(type -> type.isEquivalentTo(String.class))))
        .isNotEmpty()
        .allSatisfy(name ->
            assertThat(name)
                .containsAnyOf(
                    ".sql.frontend.binder.",
                    ".function.scalar.",
                    ".function.dialect.",
                    ".function.spark.",
                    ".NanosecondRange",
                    ".FunctionRegistry",
                    ".AggregateFunctions",
                    ".WindowFunctions"));
  }

  @Test
  void readsFunctionNamesOnlyInRegistriesAndMessages() {
    assertThat(
            findAccessingClasses(target ->
                Set.of("displayName", "name", "toString").contains(target.getName())
                    && (target.getOwner().isAssignableTo(FunctionHandle.class)
                        || target.getOwner().isAssignableTo(WindowHandle.class))))
        .isNotEmpty()
        .allSatisfy(name ->
            assertThat(name)
                .containsAnyOf(
                    ".plan.expression.",
                    ".sql.frontend.binder.",
                    ".AggregateFunction",
                    ".WindowFunctions",
                    ".PlanPrinter",
                    ".CallErrors",
                    ".SortedCall"));
  }

  private static Set<String> findAccessingClasses(Predicate<CodeUnitAccessTarget> isTarget) {
    return CLASSES.stream()
        .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
        .filter(access -> isTarget.test(access.getTarget()))
        .map(access -> access.getOriginOwner().getName())
        .collect(Collectors.toSet());
  }

  /** Returns the name of the Maven module of {@code type}, without the prefix "coordinator-". */
  private static String getModule(JavaClass type) {
    String[] packages = type.getPackageName().split("\\.", -1);
    if (!packages[2].equals("coordinator") || packages.length == 3) {
      return packages[2];
    }
    return Set.of("write", "planning", "run", "scheduler").contains(packages[3])
        ? packages[3]
        : "state";
  }
}
