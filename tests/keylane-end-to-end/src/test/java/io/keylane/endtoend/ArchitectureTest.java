package io.keylane.endtoend;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.keylane", "fraudchecker");

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "api, api",
        "protocol, protocol api",
        "stateclient, stateclient protocol api",
        "engine, engine stateclient protocol api",
        "node, node protocol api",
        "store, store protocol api",
        "storage, storage store node protocol api",
        "s3, s3 storage node",
        "coordinator, coordinator node protocol api",
        "worker, worker engine stateclient node protocol api",
        "kafka, kafka api",
        "json, json api",
        "files, files json api",
        "sketches, sketches api",
        "examples, examples kafka sketches files json api",
        "admin, admin coordinator node protocol api",
        "transfer, transfer admin coordinator storage store engine stateclient node protocol api",
        "gateway, gateway transfer admin stateclient node protocol api",
        "gatewayclient, gatewayclient",
        "launcher, launcher gateway transfer admin coordinator storage worker engine stateclient node protocol api",
        "cli, cli kafka launcher gateway transfer admin coordinator storage worker engine stateclient node protocol api"
    })
    void dependsOnlyOnLowerModules(String module, String allowedModules) {
        String[] allowedPackages = Arrays.stream(allowedModules.split(" ", -1))
                .map(name -> "io.keylane." + name + "..")
                .toArray(String[]::new);
        classes()
                .that()
                .resideInAPackage("io.keylane." + module + "..")
                .should()
                .onlyDependOnClassesThat(JavaClass.Predicates.resideOutsideOfPackages("io.keylane..", "fraudchecker..")
                        .or(JavaClass.Predicates.resideInAnyPackage(allowedPackages)))
                .check(CLASSES);
    }

    @Test
    void storePackagesHaveNoCycles() {
        slices().matching("io.keylane.store.lsm.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void enginePackagesHaveNoCycles() {
        slices().matching("io.keylane.engine.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void productionCodeUsesNoTestDoubles() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.keylane..testing..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.keylane..testing..")
                .check(CLASSES);
    }

    @Test
    void checkerSharesNoCodeWithKeylane() {
        noClasses()
                .that()
                .resideInAPackage("fraudchecker..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.keylane..")
                .check(CLASSES);
    }

    @Test
    void engineUsesNoSocketsFilesThreadsOrClocks() {
        String forbiddenTypes = "java\\.net\\..*|javax\\.net\\..*|java\\.nio\\.(channels|file)\\..*|io\\.netty\\..*"
                + "|java\\.lang\\.Thread|java\\.util\\.Timer|java\\.time\\.(Clock|Instant)"
                + "|java\\.util\\.concurrent\\.(Executors|.*ExecutorService|.*PoolExecutor|ForkJoinPool|ThreadLocalRandom)"
                + "|java\\.util\\.concurrent\\.locks\\.LockSupport";
        String forbiddenMethods = "java\\.lang\\.(System\\.(nanoTime|currentTimeMillis)|Math\\.random)\\(.*";
        noClasses()
                .that()
                .resideInAnyPackage("io.keylane.engine..", "io.keylane.stateclient..", "io.keylane.transfer.editor..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(forbiddenTypes)
                .orShould()
                .accessTargetWhere(DescribedPredicate.describe(
                        "a clock or global generator",
                        access -> access.getTarget().getFullName().matches(forbiddenMethods)))
                .check(CLASSES);
    }

    @Test
    void usesNoJavaSerialization() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java\\.io\\.Object(In|Out)putStream")
                .check(CLASSES);
    }
}
