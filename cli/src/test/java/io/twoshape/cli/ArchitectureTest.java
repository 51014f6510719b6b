package io.twoshape.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import io.twoshape.cli.support.ProductionClasses;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArchitectureTest {

  @Test
  void modulesHaveNoDependencyCycle() {
    slices().matching("io.twoshape.(*)..").should().beFreeOfCycles().check(ProductionClasses.ALL);
  }

  @ParameterizedTest
  @CsvSource({
    "orchestrator,store",
    "orchestrator,rpc",
    "store,orchestrator",
    "store,client",
    "client,raft",
    "client,plan",
    "raft,core.epoch",
    "raft,core.schema",
    "checker,store"
  })
  void packageDoesNotDependOnAnother(String source, String target) {
    noClasses()
        .that()
        .resideInAPackage("io.twoshape." + source + "..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.twoshape." + target + "..")
        .check(ProductionClasses.ALL);
  }

  @Test
  void protocolCodeUsesNoRealClockRandomSourceThreadOrIo() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.twoshape.core..",
            "io.twoshape.raft..",
            "io.twoshape.store..",
            "io.twoshape.orchestrator..",
            "io.twoshape.client.routing..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|java\\..*Random|(java\\.net|java\\.nio\\.file|io\\.netty\\.channel)\\..*")
        .check(ProductionClasses.ALL);
  }
}
