package io.foreflow.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BoundariesTest {
    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.foreflow");
    private static final String[] PRODUCT = packages(
            "core",
            "wire",
            "control",
            "consensus",
            "planner",
            "controller",
            "scheduler",
            "adapters",
            "tunnel",
            "agent");

    @Test
    void theProductImportsNothingFromTheLab() {
        noClasses()
                .that()
                .resideInAnyPackage(PRODUCT)
                .should()
                .dependOnClassesThat(oursOutside(PRODUCT))
                .check(ALL);
    }

    @Test
    void theProductImportsNoFramework() {
        noClasses()
                .that()
                .resideInAnyPackage(PRODUCT)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.spark..", "org.apache.hadoop..")
                .check(ALL);
    }

    @Test
    void thePhysicsNeverKnowsThePolicy() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("fabric", "sim.flow"))
                .should()
                .dependOnClassesThat()
                .haveFullyQualifiedName("io.foreflow.scenario.Policy")
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage(packages("planner", "scheduler"))
                .check(ALL);
    }

    @Test
    void theCheckerSharesNoLogicWithWhatItJudges() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("check"))
                .should()
                .dependOnClassesThat(oursOutside(packages("check", "core")))
                .check(ALL);
    }

    @Test
    void decisionsTouchNoClockSocketOrFile() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("planner", "scheduler"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(ALL);
    }

    private static DescribedPredicate<JavaClass> oursOutside(String[] allowed) {
        return JavaClass.Predicates.resideInAPackage("io.foreflow..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(allowed));
    }

    private static String[] packages(String... modules) {
        return Stream.of(modules).map(module -> "io.foreflow." + module + "..").toArray(String[]::new);
    }
}
