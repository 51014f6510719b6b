package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.plan.Access;
import io.twoshape.postgres.sql.Sql;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * Clients of both shapes save rows that they loaded some steps ago, and the table must equal a
 * model after each save. They share one session, whose search_path and transaction change at
 * random. Values come from small sets, so a client often returns to an earlier one.
 */
final class RandomClientsIT extends ShapeFixture {
  private static final int STEP_COUNT = 1500;
  private static final List<Integer> IDS = List.of(1, 2, 101);
  private static final String PLAN =
      GRAMS_PLAN + "  - add_column: {column: tag, type: integer, old_shape_value: 3, default: 4}\n";

  private static final String TABLE_PLAN =
      GRAMS_PLAN + "  - add_column: {column: tag, type: integer, default: 4}\naccess: table\n";

  private enum Kind {
    /** Assigns every column that the client's version declares. */
    DECLARED_COLUMNS,
    ONE_COLUMN,
    /** Assigns every column that SELECT * returned. */
    WHOLE_ROW,
    /** Assigns those of them that differ from the stored row. */
    DIFFERING_COLUMNS,
    /** Inserts the declared columns, and on a conflict assigns every column from that row. */
    UPSERT,
    INSERT_DEFAULTS,
    COPY_COLUMNS,
    /** Copies the stored row out and in again. */
    COPY_WHOLE_ROW,
    /** Moves the row to the other partition and back. */
    CHANGE_KEY
  }

  /** The rows are by id, with their values by column name. Edits change only the loaded ones. */
  private record Client(
      boolean isNew,
      boolean usesView,
      Kind kind,
      Map<Integer, Map<String, @Nullable String>> loadedRows,
      Map<Integer, Map<String, @Nullable String>> uneditedRows) {
    String getRelation() {
      return usesView ? "t_v2.t" : "public.t";
    }

    List<String> listDeclaredNames() {
      return isNew ? List.of("grams", "tag", "note") : List.of("weight", "note");
    }
  }

  /** The expected row, computed without any knowledge of triggers or stamps. */
  private static final class ModelRow {
    @Nullable Long weight;
    @Nullable Long grams;
    @Nullable Long tag;
    @Nullable Long note;

    /** A shape's unchanged value leaves the other shape as it is. */
    void assignValue(String name, @Nullable String text) {
      Long value = text == null ? null : Long.valueOf(text);
      if (name.equals("weight") && !Objects.equals(value, weight)) {
        weight = value;
        grams = value == null ? null : value * 1000;
      } else if (name.equals("grams") && !Objects.equals(value, grams)) {
        grams = value;
        weight = value == null ? null : value / 1000;
      } else if (name.equals("tag")) {
        tag = value;
      } else if (name.equals("note")) {
        note = value;
      }
    }

    /** Stores both shapes' values as they were loaded. */
    void restoreValues(Map<String, @Nullable String> row) {
      assignValue("weight", row.get("weight"));
      grams = row.get("grams") == null ? null : Long.valueOf(row.get("grams"));
    }

    @Override
    public String toString() {
      return weight + " " + grams + " " + tag + " " + note;
    }
  }

  private final Map<Integer, ModelRow> model = new TreeMap<>();
  private final Random random = new Random();
  private Access access = Access.VIEW;

  @AutoClose
  private final Connection connection =
      DriverManager.getConnection(
          "jdbc:postgresql://" + shard.shard.getUrl(Site.A), "app", TestServer.PASSWORD);

  RandomClientsIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({
    "VIEW, 1, true",
    "VIEW, 2, true",
    "VIEW, 3, false",
    "TABLE, 1, true",
    "TABLE, 2, false"
  })
  void tableEqualsTheModelAfterEachSave(Access planAccess, long seed, boolean partitioned)
      throws Exception {
    random.setSeed(seed);
    access = planAccess;
    String partitions =
        """
        PARTITION BY RANGE (id);
        CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE t_high PARTITION OF t DEFAULT
        """;
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, weight bigint %s, note int) %s;
        INSERT INTO t (id, weight) VALUES (1, 1), (2, 1), (101, 1)
        """
            .formatted(access == Access.VIEW ? "DEFAULT 1" : "", partitioned ? partitions : ""));
    for (int id : IDS) {
      resetModelRow(id, false).assignValue("weight", "1");
    }
    shard.setPaused(true);
    shard.startMigration(access == Access.VIEW ? PLAN : TABLE_PLAN);
    List<Client> clients = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (boolean isNew : List.of(false, true)) {
        Client client =
            new Client(
                isNew, isNew && access == Access.VIEW, kind, new HashMap<>(), new HashMap<>());
        clients.add(client);
        // The first saves are of rows from before the conversion.
        reloadRows(client, IDS);
      }
    }
    shard.setPaused(false);
    shard.advanceTo(Phase.DUAL_SHAPE);
    stopDriver();
    for (Client client : clients) {
      // Only a view has the new shape's values before the conversion.
      reloadRows(client, client.isNew() && !client.usesView() ? IDS : List.of());
    }

    Set<Kind> usedKinds = EnumSet.noneOf(Kind.class);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(5) == 0) {
        executeSql(
            pickValue(List.of("BEGIN", "COMMIT", "SET search_path = t_v2", "RESET search_path")));
      }
      Client client = pickValue(clients);
      int id = pickValue(IDS);
      if (random.nextInt(10) < 4) {
        reloadRows(client, List.of(id));
      }
      Map<String, @Nullable String> row = Objects.requireNonNull(client.loadedRows().get(id));
      editRow(client, row);
      saveRow(client, id, row);
      usedKinds.add(client.kind());
      assertThat(readTable()).as("step %s: %s", step, client).isEqualTo(model.toString());
    }
    executeSql("COMMIT");
    assertThat(usedKinds).containsExactly(Kind.values());
    shard.startNextTerm();
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  private void reloadRows(Client client, List<Integer> ids) throws SQLException {
    for (int id : ids) {
      Map<String, @Nullable String> row = loadRow(client, id);
      client.loadedRows().put(id, row);
      client.uneditedRows().put(id, new HashMap<>(row));
    }
  }

  private void editRow(Client client, Map<String, @Nullable String> row) {
    for (String name : client.listDeclaredNames()) {
      List<String> values =
          name.equals("grams")
              ? List.of("1000", "1400", "5000", "5400", "6000", "6400")
              : List.of("1", "3", "5", "6");
      if (random.nextBoolean()) {
        row.put(name, random.nextInt(6) == 0 ? null : pickValue(values));
      }
    }
  }

  private void saveRow(Client client, int id, Map<String, @Nullable String> row) throws Exception {
    List<String> declared = client.listDeclaredNames();
    List<String> written =
        switch (client.kind()) {
          case DECLARED_COLUMNS -> updateRow(client, id, row, declared);
          case ONE_COLUMN -> updateRow(client, id, row, List.of(pickValue(declared)));
          case WHOLE_ROW -> updateRow(client, id, row, List.copyOf(row.keySet()));
          case DIFFERING_COLUMNS -> {
            Map<String, @Nullable String> stored = loadRow(client, id);
            List<String> names = new ArrayList<>(row.keySet());
            names.removeIf(name -> Objects.equals(row.get(name), stored.get(name)));
            if (access == Access.TABLE && isAmbiguous(client, id, row, names)) {
              executeSql("COMMIT");
              assertThatThrownBy(() -> updateRow(client, id, row, names))
                  .hasMessageContaining("load it again");
              names.clear();
            }
            yield names.isEmpty() ? names : updateRow(client, id, row, names);
          }
          case UPSERT -> {
            if (random.nextInt(3) == 0) {
              deleteRow(client, id);
            }
            executeSql(
                "INSERT INTO %s (id, %s) VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET %s"
                    .formatted(
                        client.getRelation(),
                        String.join(", ", declared),
                        id,
                        Sql.formatList(declared, name -> Sql.quoteValue(row.get(name))),
                        Sql.formatList(
                            List.copyOf(row.keySet()), name -> name + " = excluded." + name)));
            if (access == Access.TABLE) {
              var _ = resetModelRow(id, client.isNew());
            }
            yield declared;
          }
          case INSERT_DEFAULTS -> {
            deleteRow(client, id);
            executeSql("INSERT INTO %s (id) VALUES (%s)".formatted(client.getRelation(), id));
            yield List.of();
          }
          case COPY_COLUMNS -> copyColumns(client, id, row);
          case COPY_WHOLE_ROW -> {
            StringWriter text = new StringWriter();
            getCopyManager()
                .copyOut("COPY (SELECT * FROM public.t WHERE id = " + id + ") TO STDOUT", text);
            executeSql("DELETE FROM public.t WHERE id = " + id);
            getCopyManager().copyIn("COPY public.t FROM STDIN", new StringReader(text.toString()));
            yield List.of();
          }
          case CHANGE_KEY -> {
            executeSql(
                "UPDATE %1$s SET id = %3$s WHERE id = %2$s; UPDATE %1$s SET id = %2$s WHERE id = %3$s"
                    .formatted(client.getRelation(), id, id < 100 ? 150 : 50));
            yield List.of();
          }
        };
    ModelRow expected = Objects.requireNonNull(model.get(id));
    // In the table, an added column is an ordinary one, and an unedited row is stored as written.
    written.stream()
        .filter(name -> declared.contains(name) || (access == Access.TABLE && name.equals("tag")))
        .forEach(name -> expected.assignValue(name, row.get(name)));
    if (access == Access.TABLE
        && written.contains("twoshape_stamp")
        && hasStamp(row)
        && !isEdited(client, id, row)) {
      expected.restoreValues(row);
    }
  }

  /** The save assigns only the other shape's outdated value, because its edit equals the row. */
  private static boolean isAmbiguous(
      Client client, int id, Map<String, @Nullable String> row, List<String> names) {
    return hasStamp(row)
        && isEdited(client, id, row)
        && names.contains(client.isNew() ? "weight" : "grams")
        && !names.contains(client.listDeclaredNames().getFirst());
  }

  private static boolean isEdited(Client client, int id, Map<String, @Nullable String> row) {
    String name = client.listDeclaredNames().getFirst();
    return !Objects.equals(
        row.get(name), Objects.requireNonNull(client.uneditedRows().get(id)).get(name));
  }

  private static boolean hasStamp(Map<String, @Nullable String> row) {
    return !"".equals(row.get("twoshape_stamp"));
  }

  private List<String> updateRow(
      Client client, int id, Map<String, @Nullable String> row, List<String> names)
      throws SQLException {
    executeSql(
        "UPDATE %s SET %s WHERE id = %s"
            .formatted(
                client.getRelation(),
                Sql.formatList(names, name -> name + " = " + Sql.quoteValue(row.get(name))),
                id));
    return names;
  }

  /** A view rejects COPY, so the new version names its columns in the table. */
  private List<String> copyColumns(Client client, int id, Map<String, @Nullable String> row)
      throws Exception {
    deleteRow(client, id);
    List<@Nullable String> values = new ArrayList<>(List.of(Integer.toString(id)));
    client.listDeclaredNames().forEach(name -> values.add(row.get(name)));
    if (client.usesView()) {
      values.add(null);
    }
    getCopyManager()
        .copyIn(
            "COPY public.t (id, %s) FROM STDIN (DELIMITER ',', NULL 'null')"
                .formatted(
                    client.usesView()
                        ? "twoshape_4_grams, twoshape_5_tag, note, weight"
                        : String.join(", ", client.listDeclaredNames())),
            new StringReader(String.join(",", values)));
    return client.listDeclaredNames();
  }

  /** The model gets the defaults for the insert that follows. */
  private void deleteRow(Client client, int id) throws SQLException {
    executeSql("DELETE FROM " + client.getRelation() + " WHERE id = " + id);
    var _ = resetModelRow(id, client.isNew());
  }

  private ModelRow resetModelRow(int id, boolean isNew) {
    ModelRow row = new ModelRow();
    row.assignValue("weight", access == Access.VIEW ? "1" : null);
    row.assignValue("tag", isNew || access == Access.TABLE ? "4" : "3");
    model.put(id, row);
    return row;
  }

  private Map<String, @Nullable String> loadRow(Client client, int id) throws SQLException {
    Map<String, @Nullable String> row = new LinkedHashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT * FROM " + client.getRelation() + " WHERE id = " + id)) {
      assertThat(result.next()).isTrue();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.put(result.getMetaData().getColumnName(column), result.getString(column));
      }
    }
    return row;
  }

  private String readTable() throws SQLException {
    Map<Integer, String> rows = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                """
                SELECT id, array_to_string(ARRAY[t.weight, target.grams, target.tag, target.note], ' ', 'null')
                FROM public.t JOIN %s.t AS target USING (id)
                """
                    .formatted(access == Access.VIEW ? "t_v2" : "public"))) {
      while (result.next()) {
        rows.put(result.getInt(1), result.getString(2));
      }
    }
    return rows.toString();
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private CopyManager getCopyManager() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  private <T> T pickValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
