package io.twoshape.pgserver;

import io.twoshape.server.ClusterException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A directory in which server programs run. PostgreSQL and PgBouncer refuse to run as root, so
 * root's programs run as the user nobody.
 */
public final class ServerDirectory {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final Duration PROGRAM_TIMEOUT = Duration.ofMinutes(5);

  private final Path path;
  private final Function<String, Path> programFinder;
  private final Map<String, String> environment;

  /** Creates {@code path} if it is missing. Its programs get {@code environment}. */
  public ServerDirectory(
      Path path, Function<String, Path> programFinder, Map<String, String> environment)
      throws IOException {
    this.path = Files.createDirectories(path).toAbsolutePath();
    this.programFinder = programFinder;
    this.environment = Map.copyOf(environment);
    // It holds passwords.
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    if (IS_ROOT) {
      Files.setOwner(
          path,
          path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
  }

  public Path getPath() {
    return path;
  }

  public ProcessBuilder buildCommand(String name, String... arguments) {
    List<String> command =
        new ArrayList<>(
            IS_ROOT
                ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                : List.of());
    command.add(programFinder.apply(name).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(path.toFile());
    builder.environment().put("HOME", path.toString());
    builder.environment().putAll(environment);
    return builder;
  }

  /** Runs a program to its end, or throws {@link ClusterException} with its output. */
  public void runProgram(String name, String... arguments) {
    try {
      Path outputFile = Files.createTempFile(name, ".log");
      try {
        Process process =
            buildCommand(name, arguments)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
          if (!process.waitFor(PROGRAM_TIMEOUT) || process.exitValue() != 0) {
            throw new ClusterException(
                "%s failed in %s: %s".formatted(name, path, Files.readString(outputFile).strip()));
          }
        } finally {
          process.destroyForcibly();
        }
      } finally {
        Files.delete(outputFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException(name + " was interrupted", e);
    }
  }
}
