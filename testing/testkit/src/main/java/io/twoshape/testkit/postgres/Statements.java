package io.twoshape.testkit.postgres;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.workload.KeySpace;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The SQL of the simulated application. Its role selects the shape of {@code shipments}. */
final class Statements {
  /** The version that a statement read or wrote, and the cluster_name of its server. */
  record Reply(long version, String serverName, Row columns) {}

  /** The version of a row from {@link #insertRows}. The sequence starts above it. */
  static final long LOADED_VERSION = 1;

  private static final String PROGRESS_TABLE = "bench_progress";
  private static final List<String> PROGRESS_COLUMNS = List.of("weight_grams", "notes");
  private static final List<String> EVENT_COLUMNS = List.of(ShipmentGenerator.EVENT_COLUMN);
  private static final List<String> OLD_COLUMNS =
      List.of("address", "status", "recipient", "weight_grams", "notes");
  private static final List<String> NEW_COLUMNS =
      List.of(
          "street",
          "unit",
          "city",
          "region",
          "postal_code",
          "country",
          "address_unparsed",
          "status",
          "recipient",
          "weight_grams",
          "notes");

  private static final String NEXT_VERSION = "nextval('public.shipment_versions')";
  private static final String SERVER_NAME = "current_setting('cluster_name')";
  private static final String RETURNING = " RETURNING version, " + SERVER_NAME;

  /** An insert draws its version before it meets the row, so no delete may commit in between. */
  private static final String KEY_LOCK = "pg_advisory_xact_lock(hashtext(?))";

  private Statements() {}

  static Optional<Reply> readRow(Connection connection, String shape, String key)
      throws SQLException {
    String table = selectTable(key);
    List<String> columns = listColumns(table, shape);
    String sql =
        "SELECT version, "
            + SERVER_NAME
            + ", "
            + String.join(", ", columns)
            + " FROM "
            + table
            + " WHERE id = ?";
    return queryReply(connection, sql, List.of(key), columns);
  }

  /** Returns empty if the row is missing or has another version than the expected one. */
  static Optional<Reply> writeRow(Connection connection, Mutation mutation) throws SQLException {
    String key = mutation.key();
    String table = selectTable(key);
    Row row = mutation.columns();
    List<@Nullable Object> parameters = new ArrayList<>(row.toMap().values());
    parameters.add(key);
    String sql;
    if (mutation.kind() == Mutation.Kind.DELETE) {
      parameters.add(key);
      sql =
          "DELETE FROM %s USING %s WHERE id = ? RETURNING %s, %s"
              .formatted(table, KEY_LOCK, NEXT_VERSION, SERVER_NAME);
    } else if (mutation.expectedVersion() > Mutation.ABSENT) {
      parameters.add(mutation.expectedVersion());
      sql = formatUpdate(table, row) + " AND version = ?" + RETURNING;
    } else if (mutation.kind() == Mutation.Kind.PATCH) {
      sql = formatUpdate(table, row) + RETURNING;
    } else {
      parameters.add(key);
      sql = formatInsert(table, row, mutation.expectedVersion() == Mutation.ANY_VERSION);
    }
    return queryReply(connection, sql, parameters, List.of());
  }

  /** Stores an event of a shipment. A retry of its transaction replaces it. */
  static void writeEvent(Connection connection, String eventKey, String shipmentKey, long version)
      throws SQLException {
    String sql =
        "INSERT INTO shipment_events (id, version, shipment_id, shipment_key) VALUES (?, ?, ?, ?)"
            + " ON CONFLICT (id) DO UPDATE SET version = excluded.version"
            + RETURNING;
    var _ =
        queryReply(
            connection, sql, List.of(eventKey, version, shipmentKey, shipmentKey), List.of());
  }

  /** Looks for an event of a shipment. The audit checks events, so the result is not recorded. */
  static void readEvent(Connection connection, String shipmentKey) throws SQLException {
    var _ =
        queryReply(
            connection,
            "SELECT version, id FROM shipment_events WHERE shipment_id = ? LIMIT 1",
            List.of(shipmentKey),
            List.of());
  }

  /** Inserts new rows of the old shape. */
  static void insertRows(Connection connection, List<Mutation> rows) throws SQLException {
    String sql =
        "INSERT INTO shipments (version, id, %s) SELECT %d, * FROM unnest(?, ?, ?, ?, ?::bigint[], ?)"
            .formatted(String.join(", ", OLD_COLUMNS), LOADED_VERSION);
    List<String[]> arrays = new ArrayList<>();
    arrays.add(rows.stream().map(Mutation::key).toArray(String[]::new));
    for (String column : OLD_COLUMNS) {
      arrays.add(
          rows.stream()
              .map(row -> String.valueOf(row.columns().get(column)))
              .toArray(String[]::new));
    }
    try (PreparedStatement statement = prepareStatement(connection, sql, arrays)) {
      statement.execute();
    }
  }

  static List<VersionedRow> scanRows(
      Connection connection, String table, String shape, String afterKey, int rowCountMax)
      throws SQLException {
    List<String> columns = listColumns(table, shape);
    String sql =
        "SELECT version, id, %s FROM %s WHERE id > ? ORDER BY id LIMIT %d"
            .formatted(String.join(", ", columns), table, rowCountMax);
    try (PreparedStatement statement = prepareStatement(connection, sql, List.of(afterKey));
        ResultSet result = statement.executeQuery()) {
      List<VersionedRow> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(
            new VersionedRow(result.getString(2), result.getLong(1), readColumns(result, columns)));
      }
      return rows;
    }
  }

  private static String selectTable(String key) {
    return KeySpace.isProgressKey(key) ? PROGRESS_TABLE : ShipmentGenerator.TABLE;
  }

  private static List<String> listColumns(String table, String shape) {
    return switch (table) {
      case PROGRESS_TABLE -> PROGRESS_COLUMNS;
      case ShipmentGenerator.EVENT_TABLE -> EVENT_COLUMNS;
      default -> shape.equals(ShipmentGenerator.NEW_SHAPE) ? NEW_COLUMNS : OLD_COLUMNS;
    };
  }

  private static String formatUpdate(String table, Row row) {
    StringBuilder sql = new StringBuilder("UPDATE ").append(table).append(" SET ");
    for (int index = 0; index < row.size(); index++) {
      sql.append(row.getName(index)).append(" = ?, ");
    }
    return sql.append("version = " + NEXT_VERSION + " WHERE id = ?").toString();
  }

  private static String formatInsert(String table, Row row, boolean replacesRow) {
    StringBuilder sql = new StringBuilder("INSERT INTO ").append(table).append(" (");
    StringBuilder update = new StringBuilder("UPDATE SET ");
    for (int index = 0; index < row.size(); index++) {
      String name = row.getName(index);
      sql.append(name).append(", ");
      update.append(name).append(" = excluded.").append(name).append(", ");
    }
    return sql.append("id, version) SELECT ")
        .repeat("?, ", row.size() + 1)
        .append(NEXT_VERSION + " FROM " + KEY_LOCK + " ON CONFLICT (id) DO ")
        .append(replacesRow ? update.append("version = " + NEXT_VERSION) : "NOTHING")
        .append(RETURNING)
        .toString();
  }

  private static Optional<Reply> queryReply(
      Connection connection,
      String sql,
      List<? extends @Nullable Object> parameters,
      List<String> columns)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters);
        ResultSet result = statement.executeQuery()) {
      return result.next()
          ? Optional.of(
              new Reply(result.getLong(1), result.getString(2), readColumns(result, columns)))
          : Optional.empty();
    }
  }

  private static PreparedStatement prepareStatement(
      Connection connection, String sql, List<? extends @Nullable Object> parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.size(); index++) {
      Object value = parameters.get(index);
      if (value == null) {
        statement.setNull(index + 1, Types.VARCHAR);
      } else {
        statement.setObject(index + 1, value);
      }
    }
    return statement;
  }

  /** Reads the values that follow the first two. */
  private static Row readColumns(ResultSet result, List<String> columns) throws SQLException {
    Row.Builder row = Row.builder();
    for (int index = 0; index < columns.size(); index++) {
      row.set(columns.get(index), result.getObject(index + 3));
    }
    return row.build();
  }
}
