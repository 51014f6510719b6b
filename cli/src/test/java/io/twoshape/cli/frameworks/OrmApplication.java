package io.twoshape.cli.frameworks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A process of one version of an application in testing/orm-apps. */
final class OrmApplication implements AutoCloseable {
  enum Action {
    /** Runs the framework's own schema migration. */
    MIGRATE,
    /** Runs the framework's check of the model. */
    VALIDATE,
    /** Inserts one row, and returns it with its id. */
    INSERT,
    /** Inserts the rows in bulk, and returns them with their ids. */
    INSERT_ALL,
    /** Returns one row, and keeps its object. */
    LOAD,
    /** Assigns cents and quantity to the kept object, and saves all of its columns. */
    SAVE,
    /** Updates only the customer of one row. */
    RENAME,
    /** Adds the first row's cents to each of the rows, in one statement. */
    INCREMENT,
    /** Updates cents and quantity of the rows in bulk. */
    UPDATE_ALL,
    /** Replaces the rows by the framework's upsert. */
    UPSERT,
    DELETE,
    LIST,
    /** Returns the sums of cents and quantity for each customer. */
    SUM
  }

  /** {@code currency} is null in a response of version 1, which also ignores it in a request. */
  record Order(long id, String customer, long cents, int quantity, @Nullable String currency) {
    Order withAmounts(long newCents, int newQuantity) {
      return new Order(id, customer, newCents, newQuantity, currency);
    }

    Order withCurrency(@Nullable String newCurrency) {
      return new Order(id, customer, cents, quantity, newCurrency);
    }
  }

  private record Response(List<Order> rows, @Nullable String error) {}

  private static final ObjectMapper JSON = new ObjectMapper();

  private final int version;
  private final Path logFile;
  private final Process process;

  OrmApplication(int version, List<String> command, DatabaseUrl url, Path logFile)
      throws IOException {
    this.version = version;
    this.logFile = logFile;
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(logFile.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST", url.host(),
                "PGPORT", Integer.toString(url.port()),
                "PGDATABASE", url.database(),
                "PGUSER", url.user(),
                "PGPASSWORD", TestServer.PASSWORD));
    process = builder.start();
  }

  boolean hasCurrency() {
    return version > 1;
  }

  List<Order> runAction(Action action, Order... rows) throws IOException {
    sendRequest(action, rows);
    return readResponse();
  }

  void sendRequest(Action action, Order... rows) throws IOException {
    Writer input = process.outputWriter(UTF_8);
    input.write(JSON.writeValueAsString(Map.of("action", action, "rows", rows)) + "\n");
    input.flush();
  }

  List<Order> readResponse() throws IOException {
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new IOException(this + " has exited: " + Files.readString(logFile));
    }
    Response response = JSON.readValue(line, Response.class);
    if (response.error() != null) {
      throw new IOException(this + " failed: " + response.error());
    }
    return response.rows();
  }

  @Override
  public String toString() {
    return "version " + version;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
