package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.InstalledArchive;
import io.twoshape.postgres.TestServer;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows both tutorials with the release archive, which has its own Java runtime. */
final class TutorialsIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:|#)([^)#]+)");

  @TempDir static Path releaseDirectory;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path home;

  @BeforeAll
  static void buildRelease() {
    CommandRun.runProcess(
            new ProcessBuilder(
                Installation.resolvePath("packaging/add-runtime").toString(),
                releaseDirectory.toString()))
        .assertExitStatus(0);
    CommandRun.runProcess(
            new ProcessBuilder("sha256sum", "--check", "SHA256SUMS")
                .directory(releaseDirectory.toFile()))
        .assertExitStatus(0);
  }

  @Test
  void changingATablePrintsWhatThePageShows() throws Exception {
    try (TestServer server = TestServer.create()) {
      followTutorial("change-a-table.md", Map.of("SERVER", formatAddress(server)));
    }
  }

  @Test
  void movingADatabasePrintsWhatThePageShows() throws Exception {
    try (TestServer source = TestServer.create();
        TestServer target = TestServer.create()) {
      followTutorial(
          "move-a-database.md", Map.of("OLD", formatAddress(source), "NEW", formatAddress(target)));
    }
  }

  @Test
  void theArchivesRuntimeIsUsedAlthoughJavaHomeIsSet() throws IOException {
    installRelease();
    ProcessBuilder command =
        new ProcessBuilder(home.resolve("bin/twoshape").toString(), "--version");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().put("TWOSHAPE_JAVA_OPTIONS", "-XshowSettings:properties");

    assertThat(CommandRun.runProcess(command).assertExitStatus(0).errors())
        .contains("java.home = " + home.toRealPath().resolve("runtime"));
  }

  @Test
  void everyLinkOfTheManualLeadsToAFileOfTheArchive() throws IOException {
    installRelease();
    try (Stream<Path> pages = Files.walk(home.resolve("docs"))) {
      for (Path page :
          Stream.concat(pages, Stream.of(home.resolve("README.md")))
              .filter(path -> path.toString().endsWith(".md"))
              .toList()) {
        assertThat(
                RELATIVE_LINK.matcher(Files.readString(page)).results().map(link -> link.group(1)))
            .as("the links of %s", page)
            .allMatch(link -> Files.exists(page.resolveSibling(link)));
      }
    }
  }

  private void followTutorial(String name, Map<String, String> addresses) throws IOException {
    InstalledArchive archive = installRelease();
    String page = "docs/tutorials/" + name;
    Map<String, String> environment = new HashMap<>(addresses);
    environment.putAll(Map.of("PGUSER", "admin", "PGPASSWORD", TestServer.PASSWORD));

    String output = archive.runShellBlocks(page, "# Tutorial", environment);

    assertThat(output.replaceAll(" +\n", "\n"))
        .containsSubsequence(archive.listBlocks(page, "# Tutorial", "text"));
  }

  private InstalledArchive installRelease() throws IOException {
    try (DirectoryStream<Path> archives = Files.newDirectoryStream(releaseDirectory, "*-linux-*")) {
      return InstalledArchive.unpack(archives.iterator().next(), home);
    }
  }

  private static String formatAddress(TestServer server) {
    return server.createUrl("postgres", "admin").getSingleAddress().toString();
  }
}
