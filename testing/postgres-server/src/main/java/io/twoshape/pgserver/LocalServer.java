package io.twoshape.pgserver;

import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A PostgreSQL server with the superuser {@code admin}. In {@code directory}, its files are in
 * {@code data}, and its log is {@code log}.
 */
public record LocalServer(ServerDirectory directory, int port) {
  /** Creates the files of a server that listens on 127.0.0.1 only. */
  public void initialize(String adminPassword) throws IOException {
    Files.writeString(directory.getPath().resolve("password"), adminPassword);
    directory.runProgram(
        "initdb",
        "--pgdata=data",
        "--username=admin",
        "--no-sync",
        "--encoding=UTF8",
        "--locale=C",
        "--auth=scram-sha-256",
        "--pwfile=password");
    appendSettings("listen_addresses = '127.0.0.1'\nunix_socket_directories = ''");
  }

  public Path getDataDirectory() {
    return directory.getPath().resolve("data");
  }

  public void appendSettings(String settings) throws IOException {
    Files.writeString(
        getDataDirectory().resolve("postgresql.conf"), settings + "\n", StandardOpenOption.APPEND);
  }

  /** Returns when the server accepts connections. */
  public void start() {
    directory.runProgram(
        "pg_ctl", "start", "-D", "data", "-l", "log", "-t", "280", "-o", "-p " + port);
  }

  /** Stops a running server, which loses whatever it has not written to its WAL. */
  public void crash() {
    if (!listProcesses().isEmpty()) {
      directory.runProgram("pg_ctl", "stop", "-D", "data", "-m", "immediate");
    }
  }

  /** Sends SIGKILL to every process. */
  public void kill() {
    List<ProcessHandle> processes = listProcesses();
    processes.forEach(ProcessHandle::destroyForcibly);
    // Until a parent reaps the killed postmaster, a new one would take it for a running server.
    var _ = UncheckedIo.call(() -> Files.deleteIfExists(getPidFile()));
  }

  /** Returns the postmaster and then its children, or nothing if the server is stopped. */
  public List<ProcessHandle> listProcesses() {
    return findPostmaster().stream()
        .flatMap(postmaster -> Stream.concat(Stream.of(postmaster), postmaster.children()))
        .toList();
  }

  public Optional<ProcessHandle> findPostmaster() {
    try (Stream<String> lines = Files.lines(getPidFile())) {
      return lines.findFirst().map(Long::parseLong).flatMap(ProcessHandle::of);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Path getPidFile() {
    return getDataDirectory().resolve("postmaster.pid");
  }
}
