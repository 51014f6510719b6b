package io.twoshape.postgres.sql;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.ServerErrorMessage;

/**
 * The simple query protocol on a connection that pgJDBC has opened. One thread may send while
 * another receives. pgJDBC flushes after each query, cannot send while it waits for a notification,
 * and has no public way to its stream, so this reads a protected field.
 */
final class QueryStream {
  private final PGStream stream;

  QueryStream(Connection connection) throws SQLException {
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      stream = (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of pgJDBC has no field pgStream", e);
    }
  }

  /** Runs {@code queries}, and returns the messages of those that failed. */
  static List<String> executeQueries(Connection connection, List<String> queries)
      throws SQLException {
    QueryStream stream = new QueryStream(connection);
    try {
      stream.sendQueries(queries);
      List<String> errors = new ArrayList<>();
      for (String _ : queries) {
        stream.receiveResult(_ -> {}).error().ifPresent(errors::add);
      }
      return errors;
    } catch (IOException e) {
      connection.abort(Runnable::run);
      throw new SQLException("the connection failed: " + e.getMessage(), "08006", e);
    }
  }

  /** Sends one Query message each, in one write. */
  void sendQueries(List<String> queries) throws IOException {
    for (String query : queries) {
      byte[] text = (query + "\0").getBytes(StandardCharsets.UTF_8);
      stream.sendChar('Q');
      stream.sendInteger4(Integer.BYTES + text.length);
      stream.send(text);
    }
    stream.flush();
  }

  /** Reads up to ReadyForQuery, and passes each notification's payload to the consumer. */
  QueryResult receiveResult(Consumer<String> onNotification) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    Optional<String> error = Optional.empty();
    while (true) {
      int type;
      try {
        type = stream.receiveChar();
      } catch (IOException e) {
        // A fatal error precedes the end of the stream.
        throw new IOException(error.orElse(e.toString()), e);
      }
      byte[] body = stream.receive(stream.receiveInteger4() - Integer.BYTES);
      switch (type) {
        case 'A' -> onNotification.accept(decodePayload(body));
        case 'D' -> rows.add(decodeRow(ByteBuffer.wrap(body)));
        case 'E' -> error = Optional.of(decodeError(body));
        case 'Z' -> {
          return new QueryResult(rows, error);
        }
        default -> {}
      }
    }
  }

  /** The body has a process id, and then the channel and the payload, each ended by a zero. */
  private static String decodePayload(byte[] body) {
    String texts =
        new String(body, Integer.BYTES, body.length - Integer.BYTES - 1, StandardCharsets.UTF_8);
    return texts.substring(texts.indexOf('\0') + 1);
  }

  private static String decodeError(byte[] body) {
    return String.valueOf(
        new ServerErrorMessage(new String(body, StandardCharsets.UTF_8)).getMessage());
  }

  private static List<String> decodeRow(ByteBuffer body) {
    List<String> values = new ArrayList<>();
    for (int columnCount = body.getShort(); values.size() < columnCount; ) {
      byte[] value = new byte[Math.max(0, body.getInt())];
      body.get(value);
      values.add(new String(value, StandardCharsets.UTF_8));
    }
    return values;
  }
}
