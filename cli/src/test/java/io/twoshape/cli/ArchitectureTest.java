package io.twoshape.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.ProductionClasses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Document;

final class ArchitectureTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern TABLE_ROW = Pattern.compile("(?m)^\\| `([^`]+)` \\|.*\\|(.*)\\|$");
  private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");

  /** The compiler confines a module's classes to its pom's dependencies. */
  @Test
  void everyModuleDependsOnlyOnWhatTheTableAllows() throws Exception {
    Map<String, Set<String>> allowed = readAllowedModules();
    assertThat(allowed).containsOnlyKeys(queryPom(".", "//modules/module"));
    Map<String, String> modulesByArtifact = new HashMap<>();
    for (String module : allowed.keySet()) {
      modulesByArtifact.put(queryPom(module, "/project/artifactId").getFirst(), module);
    }

    for (String module : allowed.keySet()) {
      assertThat(
              queryPom(
                  module, "//dependency[groupId='io.twoshape' and not(scope='test')]/artifactId"))
          .as("dependencies of %s", module)
          .map(modulesByArtifact::get)
          .isSubsetOf(allowed.get(module));
    }
  }

  @Test
  void tableAllowsNoRowStoreInTheServerAndNoTestCodeInANode() throws IOException {
    Map<String, Set<String>> allowed = readAllowedModules();

    assertThat(allowed.get("server")).noneMatch(module -> module.startsWith("rowstore/"));
    allowed.keySet().removeIf(module -> module.equals("cli") || module.startsWith("testing/"));
    assertThat(allowed)
        .allSatisfy(
            (_, modules) -> assertThat(modules).noneMatch(module -> module.startsWith("testing/")));
  }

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

  /** Returns the transitive closure of the table in docs/internals/architecture.md. */
  private static Map<String, Set<String>> readAllowedModules() throws IOException {
    String table =
        Files.readString(ROOT.resolve("docs/internals/architecture.md"))
            .replaceFirst("(?s).*\\| May use \\|(.*?)\n\n.*", "$1");
    Map<String, Set<String>> allowed = new HashMap<>();
    for (MatchResult row : TABLE_ROW.matcher(table).results().toList()) {
      Set<String> modules = new HashSet<>();
      for (MatchResult dependency : CODE_SPAN.matcher(row.group(2)).results().toList()) {
        assertThat(allowed).as("rows above %s", row.group(1)).containsKey(dependency.group(1));
        modules.add(dependency.group(1));
        modules.addAll(allowed.get(dependency.group(1)));
      }
      allowed.put(row.group(1), modules);
    }
    return allowed;
  }

  private static List<String> queryPom(String module, String xpath) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(ROOT.resolve(module, "pom.xml").toFile());
    List<String> values = new ArrayList<>();
    // Without a namespace-aware parser, the query needs no prefixes.
    XPathFactory.newInstance()
        .newXPath()
        .evaluateExpression(xpath, pom, XPathNodes.class)
        .forEach(node -> values.add(node.getTextContent()));
    return values;
  }
}
