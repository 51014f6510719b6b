package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/** A physical replica without a slot, which receives nothing after its creation. */
final class TestReplica implements AutoCloseable {
  private final TestServer primary;
  private final String directory = "replica-" + UUID.randomUUID();
  private int port;

  TestReplica(TestServer primary) throws Exception {
    this.primary = primary;
    primary.runProgram("pg_basebackup", "-D", directory, "-U", "admin", "-N", "-c", "fast");
    Files.createFile(primary.directory.resolve(directory, "standby.signal"));
  }

  /** Adds the primary's replication slots, which a snapshot of its file system would have. */
  void copySlots() throws Exception {
    String source;
    try (SqlSession admin = primary.connect("postgres", "admin")) {
      source = admin.queryTexts("SHOW data_directory").getFirst() + "/pg_replslot";
    }
    Process copy =
        new ProcessBuilder("cp", "-a", source, primary.directory.resolve(directory).toString())
            .start();
    assertThat(copy.waitFor()).isZero();
  }

  void promote(int newPort) throws InterruptedException {
    startServer(newPort);
    primary.runProgram("pg_ctl", "promote", "-D", directory);
  }

  /** Starts the files as a primary on their own timeline, as a restored snapshot does. */
  void startWithoutPromotion(int newPort) throws Exception {
    Files.delete(primary.directory.resolve(directory, "standby.signal"));
    startServer(newPort);
  }

  void startServer(int newPort) throws InterruptedException {
    // Beside its original, a copy's subscription could take the slot, which abandons the move's
    // copy.
    String options =
        "-F -p "
            + newPort
            + (newPort == primary.port ? "" : " -c max_logical_replication_workers=0");
    primary.runProgram("pg_ctl", "start", "-D", directory, "-l", "replica.log", "-o", options);
    port = newPort;
  }

  SqlSession connect(String database, String user) {
    return new SqlSession(
        new DatabaseUrl("127.0.0.1", port, database, user, Map.of()),
        "test",
        Duration.ofMinutes(1));
  }

  @Override
  public void close() {
    try {
      if (port != 0) {
        primary.runProgram("pg_ctl", "stop", "-D", directory, "-m", "immediate");
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
