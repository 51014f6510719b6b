package io.twoshape.postgres.catalog;

import com.google.common.base.Strings;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.ClusterIds;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The schema twoshape, which holds the driver's state and commands in each database. */
public final class DriverSchema {
  private static final int FORMAT_VERSION = 4;

  /** Before the first start there is no control row, and a custom setting needs a superuser. */
  public static final String LOCK_TIMEOUT_EXAMPLE =
      "CREATE SCHEMA IF NOT EXISTS twoshape_settings; COMMENT ON SCHEMA twoshape_settings IS 'lock_timeout_ms = 500'";

  private static final String INITIAL_LOCK_TIMEOUT =
      """
      SELECT twoshape.raise_if_present('the comment of schema twoshape_settings must be ''lock_timeout_ms = N'', with N from 1 to 2000')
      WHERE obj_description(to_regnamespace('twoshape_settings'), 'pg_namespace') !~ '^lock_timeout_ms *= *([1-9][0-9]{0,2}|1[0-9]{3}|2000)$';
      UPDATE twoshape.control SET lock_timeout_ms = split_part(setting, '=', 2)::int
      FROM obj_description(to_regnamespace('twoshape_settings'), 'pg_namespace') AS setting WHERE setting IS NOT NULL;
      """;

  /**
   * A restore loads the row before it creates the triggers by which a step finds its tables. A
   * standby takes no step by itself, and must be closed early.
   */
  private static final String CONTROL_ROW_QUERY =
      """
      SELECT *, is_serving AND EXISTS (
        SELECT FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass('twoshape.restore_marker') AND NOT relispopulated) AS is_restoring
      FROM twoshape.control
      """;

  /** The replicated tables. */
  public static final List<String> PUBLISHED_TABLES =
      List.of(
          "twoshape.bypassed_tables",
          "twoshape.ddl_files",
          "twoshape.ddl_steps",
          "twoshape.epochs",
          "twoshape.heartbeats",
          "twoshape.new_objects",
          "twoshape.progress",
          "twoshape.queue",
          "twoshape.row_hashes",
          "twoshape.truncations");

  /** The tables, sequences and views that the scripts create in the schema. */
  public static final List<String> RELATION_NAMES =
      Pattern.compile("\\b(?:TABLE|SEQUENCE|VIEW)(?: IF NOT EXISTS)? twoshape\\.(\\w+)")
          .matcher(formatStatements("", 0, 0, false))
          .results()
          .map(match -> match.group(1))
          .distinct()
          .toList();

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
      String copyId,
      PromotionState promotion) {}

  private DriverSchema() {}

  /** Returns the script that creates the schema. A standby gets its other rows from the copy. */
  public static String formatCreation(String identity, long term, long epoch, boolean primary) {
    return formatBlock(formatStatements(identity, term, epoch, primary));
  }

  /** pgJDBC commits after about 250 statements of one call, so the script is sent as one. */
  private static String formatBlock(String script) {
    String block =
        """
        BEGIN
          BEGIN
            SET LOCAL event_triggers = off;
          EXCEPTION WHEN insufficient_privilege OR undefined_object THEN
          END;
          EXECUTE %s;
        END
        """
            .formatted(Sql.quoteText(script));
    return "DO " + Sql.quoteText(block) + "; ";
  }

  private static String formatStatements(String identity, long term, long epoch, boolean primary) {
    return String.join(
        "\n",
        Sql.loadScript("state"),
        formatUpgradeToFormat2(identity),
        Sql.loadScript("state-3"),
        formatUpgradeFromFormat3(),
        "INSERT INTO twoshape.control VALUES (%s, %s, %s, %s, %s);"
            .formatted(FORMAT_VERSION, Sql.quoteText(identity), term, epoch, primary),
        INITIAL_LOCK_TIMEOUT,
        primary
            ? "INSERT INTO twoshape.heartbeats VALUES ('a'), ('b'); INSERT INTO twoshape.progress DEFAULT VALUES;"
            : "");
  }

  /**
   * Brings a schema of an earlier release to the current format, in one transaction. Each site is
   * upgraded by itself, and {@link #readControlRow} throws until then.
   */
  public static void upgradeSchema(SqlSession session, String expectedIdentity) {
    if (!isCreated(session)
        || session.queryCachedBoolean(
            "SELECT EXISTS (SELECT FROM twoshape.control WHERE format_version >= "
                + FORMAT_VERSION
                + ")")
        || !session.queryBoolean(
            "SELECT EXISTS (SELECT FROM twoshape.control WHERE identity = ?)", expectedIdentity)) {
      return;
    }
    String block =
        """
        BEGIN
          IF (SELECT count(*) > 1 FROM twoshape.control) THEN
            RAISE 'a restore has added a row to twoshape.control; delete the one with the lower script_epoch';
          END IF;
          -- These formats have no restore_marker. With one job, a restore creates the triggers after every row and index.
          IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'twoshape.epochs'::regclass AND tgname = 'run_scripts') THEN
            RAISE 'schema twoshape lacks its triggers; finish the restore of this database';
          END IF;
          UPDATE twoshape.control SET format_version = 2 WHERE format_version = 1 AND identity = %1$s;
          IF FOUND THEN
            EXECUTE %2$s;
          END IF;
          UPDATE twoshape.control SET format_version = 3 WHERE format_version = 2 AND identity = %1$s;
          IF FOUND THEN
            EXECUTE %3$s;
          END IF;
          UPDATE twoshape.control SET format_version = 4 WHERE format_version = 3 AND identity = %1$s;
          IF FOUND THEN
            EXECUTE %4$s;
          END IF;
        END
        """
            .formatted(
                Sql.quoteText(expectedIdentity),
                Sql.quoteText(formatUpgradeToFormat2(expectedIdentity)),
                Sql.quoteText(Sql.loadScript("state-3")),
                Sql.quoteText(formatUpgradeFromFormat3()));
    session.execute(formatBlock(Sql.loadScript("upgrade-lock") + "\nDO " + Sql.quoteText(block)));
  }

  /**
   * Takes the database over if {@code identity} extends its owner by moves only. The nodes at the
   * old addresses are refused from then on, and their terms no longer count.
   */
  public static void adoptAfterMove(SqlSession session, String identity, long term) {
    String unmovedIdentity = ClusterIds.getOwnerId(identity);
    if (!unmovedIdentity.equals(identity) && isCreated(session)) {
      session.execute(
          "UPDATE twoshape.control SET identity = ?, term = ? WHERE starts_with(?, identity || '-') AND starts_with(identity, ?)",
          identity,
          term,
          identity,
          unmovedIdentity);
    }
  }

  private static String formatUpgradeToFormat2(String identity) {
    // Unlike the control row, a default applies under any snapshot.
    return Sql.loadScript("state-2")
        + "\nALTER TABLE twoshape.commit_markers ALTER site SET DEFAULT split_part(split_part(%s, ' at site ', 2), ' ', 1);"
            .formatted(Sql.quoteText(identity));
  }

  private static String formatUpgradeFromFormat3() {
    return Sql.loadScript("state-4") + "\n" + Sql.loadScript("routines");
  }

  /**
   * Returns the control row, or empty if the database has no such schema. Throws {@link
   * DatabaseException} if the database is not {@code expectedIdentity}.
   */
  public static Optional<ControlRow> readControlRow(SqlSession session, String expectedIdentity) {
    return readControlRow(session, expectedIdentity, FORMAT_VERSION);
  }

  /** As above, but it also accepts the formats from {@code oldestVersion} on. */
  public static Optional<ControlRow> readControlRow(
      SqlSession session, String expectedIdentity, int oldestVersion) {
    if (!isCreated(session)) {
      return Optional.empty();
    }
    List<ControlRow> rows =
        session.queryRows(
            CONTROL_ROW_QUERY,
            row -> {
              if (row.getBoolean("is_restoring")) {
                throw new DatabaseException(
                    "the database is being restored from a dump; if that restore has ended, run REFRESH MATERIALIZED VIEW twoshape.restore_marker");
              }
              if (row.getString("identity").equals(expectedIdentity)
                  && (row.getInt("format_version") < oldestVersion
                      || row.getInt("format_version") > FORMAT_VERSION)) {
                throw new DatabaseException(
                    "schema twoshape has format version "
                        + row.getInt("format_version")
                        + "; expected "
                        + FORMAT_VERSION
                        + "; the control leader upgrades an older one");
              }
              return new ControlRow(
                  row.getString("identity"),
                  row.getLong("term"),
                  row.getLong("epoch"),
                  row.getBoolean("is_serving"),
                  row.getLong("script_epoch"),
                  row.getLong("loss_fence_id"),
                  Strings.nullToEmpty(row.getString("copy_id")),
                  PromotionState.readColumns(row));
            });
    if (rows.size() != 1) {
      throw new DatabaseException(
          "twoshape.control has %s rows instead of 1; finish the database's restore"
              .formatted(rows.size()));
    }
    ControlRow control = rows.getFirst();
    if (expectedIdentity.startsWith(control.identity() + "-")
        || control.identity().startsWith(expectedIdentity + "-")) {
      throw new DatabaseException(
          "the database belongs to %s, not to %s, and 'cluster readdress' made one from the other; use that one or, if it is stopped for good and has taken no later step, run UPDATE twoshape.control SET identity = %s"
              .formatted(control.identity(), expectedIdentity, Sql.quoteText(expectedIdentity)));
    }
    if (!control.identity().equals(expectedIdentity)) {
      throw new DatabaseException(
          "the database belongs to %s, not to %s; correct the topology or, if that cluster has no migration in progress and is gone, %s"
              .formatted(control.identity(), expectedIdentity, describeRemoval(session)));
    }
    return Optional.of(control);
  }

  /** CASCADE would drop what closes the old shape of a table that awaits its cleanup. */
  private static String describeRemoval(SqlSession session) {
    List<String> calls = session.queryTexts(Sql.loadScript("pending-cleanups"));
    if (!calls.isEmpty()) {
      return "wait until no old version can return, run %s, and try again"
          .formatted(String.join("; ", calls));
    }
    // A rolled-back table's triggers need schema twoshape.
    return "run DROP SCHEMA %s CASCADE"
        .formatted(
            String.join(
                ", ",
                session.queryTexts(
                    "SELECT nspname FROM pg_namespace WHERE nspname ~ '^twoshape(_table_[0-9]+(_retired)?)?$' ORDER BY 1")));
  }

  public static boolean isCreated(SqlSession session) {
    return session.queryCachedBoolean("SELECT to_regnamespace('twoshape') IS NOT NULL");
  }
}
