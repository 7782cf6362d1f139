package io.tierstream.cli.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Applies the rules to the main classes of all modules, and to fixtures that violate them. */
class ArchitectureTest {
    private static final String ROOT_PACKAGE = "io.tierstream";
    private static final String FIXTURE_PACKAGE = "io.tierstream.cli.architecture.fixture";
    private static final JavaClasses MAIN_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(ROOT_PACKAGE);
    private static final JavaClasses FIXTURE_CLASSES = new ClassFileImporter().importPackages(FIXTURE_PACKAGE);

    @Test
    void importsTheClassesOfOtherModules() {
        assertThat(MAIN_CLASSES.containPackage("io.tierstream.protocol")).isTrue();
        assertThat(MAIN_CLASSES.containPackage("io.tierstream.testkit")).isTrue();
    }

    @Test
    void modulesUseOnlyTheirAllowedDependencies() {
        assertThat(new ArchitectureRules(ROOT_PACKAGE).findForbiddenDependencies(MAIN_CLASSES))
                .isEmpty();
    }

    @Test
    void packagesFormNoCycle() {
        assertThat(new ArchitectureRules(ROOT_PACKAGE).findPackageCycles(MAIN_CLASSES))
                .isEmpty();
    }

    @Test
    void rejectsACycleBetweenAPackageAndItsSubpackage() {
        assertThat(new ArchitectureRules(FIXTURE_PACKAGE).findPackageCycles(FIXTURE_CLASSES))
                .singleElement()
                .asString()
                .contains("CycleParent", "CycleChild");
    }

    @Test
    void stateMachinesUseNoClockThreadOrUnseededRandomness() {
        assertThat(new ArchitectureRules(ROOT_PACKAGE).findNondeterministicAccesses(MAIN_CLASSES))
                .isEmpty();
    }

    @Test
    void rejectsAForbiddenDependencyAndAModuleWithoutARule() {
        assertThat(new ArchitectureRules(FIXTURE_PACKAGE).findForbiddenDependencies(FIXTURE_CLASSES))
                .satisfiesExactlyInAnyOrder(
                        violation -> assertThat(violation).startsWith("store must not use journal"),
                        violation -> assertThat(violation).contains("module=unlisted"));
    }

    @Test
    void rejectsNondeterminismOnlyOutsideAdapterPackages() {
        assertThat(new ArchitectureRules(FIXTURE_PACKAGE).findNondeterministicAccesses(FIXTURE_CLASSES))
                .satisfiesExactlyInAnyOrder(
                        violation -> assertThat(violation).contains("System.nanoTime()"),
                        violation -> assertThat(violation).contains("System.currentTimeMillis()"),
                        violation -> assertThat(violation).contains("Thread.currentThread()"),
                        violation -> assertThat(violation).contains("Random.<init>()"));
    }
}
