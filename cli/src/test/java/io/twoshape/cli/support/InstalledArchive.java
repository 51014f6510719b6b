package io.twoshape.cli.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** An archive that is unpacked in {@code home}, and runs the commands of its own manual. */
public record InstalledArchive(Path home) {
  public static InstalledArchive unpack(Path archive, Path home) {
    CommandRun.runProcess(
            new ProcessBuilder(
                "tar", "-xzf", archive.toString(), "--strip-components=1", "-C", home.toString()))
        .assertExitStatus(0);
    return new InstalledArchive(home);
  }

  /** Returns the code blocks in {@code language} that follow {@code heading} in {@code page}. */
  public List<String> listBlocks(String page, String heading, String language) throws IOException {
    String text = Files.readString(home.resolve(page));
    return Pattern.compile("^```" + language + "\n(.*?)^```", Pattern.DOTALL | Pattern.MULTILINE)
        .matcher(text.substring(text.indexOf(heading)))
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  /** Runs the shell blocks that follow {@code heading}, and returns their output. */
  public String runShellBlocks(String page, String heading, Map<String, String> environment)
      throws IOException {
    String script = String.join("", listBlocks(page, heading, "sh"));
    // Linux divides busy cores equally among sessions, and each node and PostgreSQL backend has
    // one.
    // In the tests' session, a command would share one such part with every other test.
    ProcessBuilder shell =
        new ProcessBuilder("setsid", "--wait", "bash", "-euv", "-o", "pipefail", "-c", script)
            .directory(home.toFile());
    shell.environment().put("PATH", home.resolve("bin") + ":" + System.getenv("PATH"));
    shell.environment().put("no_proxy", "127.0.0.1");
    shell.environment().putAll(environment);
    try {
      return CommandRun.runProcess(shell).assertExitStatus(0).output();
    } finally {
      CommandRun.runTwoshape(home.resolve(".twoshape"), "cluster stop");
    }
  }
}
