package io.twoshape.postgres.replication;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Creates the standby's event triggers after its copy. That needs a superuser, so the catalog gate
 * has the commands for those that the driver may not create.
 */
record EventTriggers(SqlSession primary, SqlSession standby) {
  static final String INSUFFICIENT_PRIVILEGE = "42501";

  private static final String TRIGGERS =
      """
      SELECT quote_ident(evtname), concat(
          format('CREATE EVENT TRIGGER %I ON %I', evtname, evtevent),
          (SELECT ' WHEN TAG IN (' || string_agg(quote_literal(tag), ', ') || ')' FROM unnest(evttags) AS tag),
          format(' EXECUTE FUNCTION %s', evtfoid::regprocedure),
          CASE WHEN evtenabled = 'D' THEN format('; ALTER EVENT TRIGGER %I DISABLE', evtname) END,
          format('; COMMENT ON EVENT TRIGGER %I IS ', evtname) || quote_literal(obj_description(oid, 'pg_event_trigger'))),
        pg_get_userbyid(evtowner)
      FROM pg_event_trigger WHERE NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = pg_event_trigger.tableoid AND objid = oid AND deptype = 'e')
      """;

  /** {@code name} is quoted. */
  private record Trigger(String name, String creation, String owner) {}

  /** Returns {@code dump} without the event triggers, which are its last objects. */
  static String removeFromDump(SqlSession source, String dump) {
    return dump.substring(
        0,
        readTriggers(source).keySet().stream()
            .mapToInt(name -> dump.lastIndexOf("\nCREATE EVENT TRIGGER " + name + " ON "))
            .filter(index -> index >= 0)
            .min()
            .orElse(dump.length()));
  }

  void copyTriggers(String fence) {
    try {
      listCommands()
          .values()
          .forEach(command -> standby.execute(fence + "SELECT twoshape.run_script(?)", command));
    } catch (DatabaseException e) {
      if (!e.getSqlState().equals(INSUFFICIENT_PRIVILEGE)) {
        throw e;
      }
    }
  }

  List<Finding> listDifferences() {
    return listCommands().entrySet().stream()
        .map(entry -> Check.EVENT_TRIGGER_DIFFERS.createFinding(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns, by each differing trigger's name, the commands that make the standby's equal. */
  private Map<String, String> listCommands() {
    Map<String, Trigger> expected = readTriggers(primary);
    Map<String, Trigger> actual = readTriggers(standby);
    return Maps.toMap(
        Sets.filter(
            new TreeSet<>(Sets.union(expected.keySet(), actual.keySet())),
            name ->
                !Objects.equals(
                    Maps.transformValues(expected, Trigger::creation).get(name),
                    Maps.transformValues(actual, Trigger::creation).get(name))),
        name -> {
          Trigger trigger = expected.get(name);
          String commands =
              (actual.containsKey(name) ? "; DROP EVENT TRIGGER " + name : "")
                  + (trigger == null ? "" : "; " + trigger.creation() + formatOwnerChange(trigger));
          return ServerVersion.readVersion(standby).hasEventTriggerSetting()
              ? "SET event_triggers = off" + commands
              : "SET session_replication_role = replica"
                  + commands
                  + "; RESET session_replication_role";
        });
  }

  /** The servers may have different superusers. */
  private String formatOwnerChange(Trigger trigger) {
    return standby.queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_roles WHERE rolname = ? AND rolsuper)", trigger.owner())
        ? "; ALTER EVENT TRIGGER " + trigger.name() + " OWNER TO " + Sql.quoteName(trigger.owner())
        : "";
  }

  private static Map<String, Trigger> readTriggers(SqlSession session) {
    return Maps.uniqueIndex(
        session.queryRows(
            TRIGGERS, row -> new Trigger(row.getString(1), row.getString(2), row.getString(3))),
        Trigger::name);
  }
}
