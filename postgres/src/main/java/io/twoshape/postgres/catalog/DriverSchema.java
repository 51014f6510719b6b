package io.twoshape.postgres.catalog;

import com.google.common.base.Strings;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;

/** The schema twoshape, which holds the driver's state and commands in each database. */
public final class DriverSchema {
  private static final int FORMAT_VERSION = 1;

  /** The replicated tables. */
  public static final List<String> PUBLISHED_TABLES =
      List.of("twoshape.epochs", "twoshape.heartbeats", "twoshape.progress", "twoshape.queue");

  /**
   * The row of twoshape.control.
   *
   * @param copyId empty unless the database replicates
   */
  public record ControlRow(
      String identity,
      long term,
      long epoch,
      boolean serving,
      long scriptEpoch,
      long lossFenceId,
      String copyId) {}

  private DriverSchema() {}

  /** Returns the script that creates the schema. A standby gets its other rows from the copy. */
  public static String formatCreation(String identity, long term, long epoch, boolean primary) {
    return String.join(
        "\n",
        Sql.loadScript("state"),
        "CREATE VIEW twoshape.user_relations AS " + Sql.loadScript("user-relations") + ";",
        Sql.loadScript("commands"),
        Sql.loadScript("functions"),
        "INSERT INTO twoshape.control VALUES (%s, %s, %s, %s, %s);"
            .formatted(FORMAT_VERSION, Sql.quoteText(identity), term, epoch, primary),
        primary
            ? "INSERT INTO twoshape.heartbeats VALUES ('a'), ('b'); INSERT INTO twoshape.progress DEFAULT VALUES;"
            : "");
  }

  /**
   * Returns the control row, or empty if the database has no such schema. Throws {@link
   * DatabaseException} if the database is not {@code expectedIdentity}.
   */
  public static Optional<ControlRow> readControlRow(SqlSession session, String expectedIdentity) {
    if (!isCreated(session)) {
      return Optional.empty();
    }
    ControlRow control =
        session
            .queryRows(
                "SELECT * FROM twoshape.control",
                row -> {
                  if (row.getInt("format_version") != FORMAT_VERSION) {
                    throw new DatabaseException(
                        "schema twoshape has format version "
                            + row.getInt("format_version")
                            + "; expected "
                            + FORMAT_VERSION);
                  }
                  return new ControlRow(
                      row.getString("identity"),
                      row.getLong("term"),
                      row.getLong("epoch"),
                      row.getBoolean("is_serving"),
                      row.getLong("script_epoch"),
                      row.getLong("loss_fence_id"),
                      Strings.nullToEmpty(row.getString("copy_id")));
                })
            .getFirst();
    if (!control.identity().equals(expectedIdentity)) {
      throw new DatabaseException(
          "the database belongs to %s, not to %s; correct the topology or, if that cluster has no migration in progress and is gone, run DROP SCHEMA twoshape CASCADE"
              .formatted(control.identity(), expectedIdentity));
    }
    return Optional.of(control);
  }

  public static boolean isCreated(SqlSession session) {
    return session.queryLastingFact("SELECT to_regnamespace('twoshape') IS NOT NULL");
  }
}
