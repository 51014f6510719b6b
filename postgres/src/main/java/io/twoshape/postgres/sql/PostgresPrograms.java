package io.twoshape.postgres.sql;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds and runs PostgreSQL's programs. */
public final class PostgresPrograms {
  private PostgresPrograms() {}

  /** Returns the program from PATH, or else from the newest installation in a usual directory. */
  public static Path findProgram(String name) {
    Stream<String> usualDirectories =
        IntStream.iterate(30, version -> version >= 15, version -> version - 1)
            .boxed()
            .flatMap(
                version ->
                    Stream.of(
                            "/usr/lib/postgresql/%s/bin",
                            "/usr/pgsql-%s/bin", "/opt/homebrew/opt/postgresql@%s/bin")
                        .map(pattern -> pattern.formatted(version)));
    return Streams.concat(
            Splitter.on(File.pathSeparatorChar)
                .omitEmptyStrings()
                .splitToStream(Strings.nullToEmpty(System.getenv("PATH"))),
            usualDirectories,
            Stream.of("/usr/sbin"))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new DatabaseException(
                    name + " is not on PATH; install it (Debian, Ubuntu: apt install postgresql)"));
  }

  /** As {@link #runProgram}, for a program that connects to {@code url}. */
  public static String runClient(
      DatabaseUrl url, String serverOptions, Duration timeout, String name, String... options)
      throws InterruptedException {
    DatabaseUrl primary = findPrimary(url, timeout);
    ProcessBuilder builder =
        new ProcessBuilder(
            findProgram(name).toString(),
            "--no-password",
            "--dbname="
                + primary.formatConnectionString()
                + formatHostAddress(primary.getSingleAddress())
                + " "
                + DatabaseUrl.formatSetting(
                    "options", url.parameters().getOrDefault("options", "") + " " + serverOptions));
    builder.command().addAll(List.of(options));
    ClientEnvironment.removeClientVariables(builder.environment());
    primary.findPassword().ifPresent(password -> builder.environment().put("PGPASSWORD", password));
    return runProgram(builder, timeout);
  }

  /** Gives libpq the address that pgJDBC uses, because the two resolve a name separately. */
  private static String formatHostAddress(DatabaseUrl.Address address) {
    try {
      return address.isUnixSocket()
          ? ""
          : " "
              + DatabaseUrl.formatSetting(
                  "hostaddr", InetAddress.getByName(address.host()).getHostAddress());
    } catch (UnknownHostException e) {
      throw new DatabaseException("cannot resolve host " + e.getMessage());
    }
  }

  /** A program gets one password, which must reach only its own host. */
  private static DatabaseUrl findPrimary(DatabaseUrl url, Duration timeout) {
    if (url.addresses().size() == 1) {
      return url;
    }
    try (SqlSession session = SqlSession.createWithoutSettings(url, timeout)) {
      return session.findServerUrl();
    }
  }

  /** Returns the standard output, or throws {@link DatabaseException} with the standard error. */
  public static String runProgram(ProcessBuilder builder, Duration timeout)
      throws InterruptedException {
    try {
      return readOutput(builder.start(), builder.command().getFirst(), timeout);
    } catch (IOException | ExecutionException e) {
      throw new DatabaseException(String.valueOf(e.getMessage()));
    }
  }

  static String readOutput(Process process, String name, Duration timeout)
      throws InterruptedException, ExecutionException {
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Future<String> output =
            readers.submit(process.inputReader(StandardCharsets.UTF_8)::readAllAsString);
        Future<String> errors = readers.submit(process.errorReader()::readAllAsString);
        if (!process.waitFor(timeout)) {
          throw new DatabaseException(name + " did not end within " + timeout.toSeconds() + " s");
        }
        if (process.exitValue() != 0) {
          throw new DatabaseException(errors.get().strip().replace("\n", "; "));
        }
        return output.get();
      } finally {
        // Process.destroyForcibly also closes the pipes, and a reader may then read a reused
        // descriptor (journal/program-reader-steals-output.md).
        process.toHandle().destroyForcibly();
      }
    }
  }
}
