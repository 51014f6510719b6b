package io.twoshape.postgres.replication;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Trial;
import io.twoshape.postgres.replication.CatalogComparison.Definition;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the users' publications equal at the standby. Some need a superuser, so the catalog gate
 * has the commands that the driver may not run.
 */
record Publications(SqlSession primary, SqlSession standby) {
  private static final String PUBLICATIONS = Sql.loadScript("publications");

  /** A missing privilege, table, column or schema. */
  private static final String GATE_STATES = "(42|3F).*";

  /** A row of publications.sql. */
  private record Publication(
      String name,
      String creation,
      Definition definition,
      String owner,
      boolean hasOrdinaryOwner) {}

  /** Returns whether {@code session}'s database has a publication of a user. */
  static boolean hasPublications(SqlSession session) {
    return session.queryBoolean("SELECT twoshape.hash_publications() <> ''");
  }

  /** Returns whether the standby has all of them afterwards. */
  boolean copyPublications(String fence) {
    boolean isComplete = true;
    for (String script : listScripts().values()) {
      try {
        standby.execute(
            fence + "SET LOCAL lock_timeout = '2s'; SELECT twoshape.run_script(?)", script);
      } catch (DatabaseException e) {
        if (!e.getSqlState().matches(GATE_STATES)) {
          throw e;
        }
        isComplete = false;
      }
    }
    return isComplete;
  }

  List<Finding> listDifferences() {
    return listScripts().entrySet().stream()
        .map(entry -> Check.PUBLICATION_DIFFERS.createFinding(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns why not even a superuser could create one in a standby that has the schema. */
  Optional<String> findCreationFailure() {
    return listScripts().values().stream()
        .flatMap(script -> Trial.findFailure(standby, script).stream())
        .filter(failure -> !failure.sqlState().equals(EventTriggers.INSUFFICIENT_PRIVILEGE))
        .map(Trial.Failure::message)
        .findFirst();
  }

  /** Returns, by each differing publication's name, the script that makes the standby's equal. */
  private Map<String, String> listScripts() {
    Map<String, Publication> expected = readPublications(primary);
    Map<String, Publication> actual = readPublications(standby);
    Map<String, String> scripts = new TreeMap<>();
    for (String name : Sets.union(expected.keySet(), actual.keySet())) {
      if (!isEqual(expected.get(name), actual.get(name))) {
        scripts.put(name, formatScript(expected.get(name), actual.get(name)));
      }
    }
    return scripts;
  }

  /** The servers may have different superusers, and the driver's role stands in for those. */
  private boolean isEqual(@Nullable Publication expected, @Nullable Publication actual) {
    return expected != null
        && actual != null
        && (expected.owner().equals(actual.owner())
            || (!expected.hasOrdinaryOwner() && !actual.hasOrdinaryOwner()))
        && CatalogComparison.isEquivalent(expected.definition(), actual.definition(), standby);
  }

  private String formatScript(@Nullable Publication expected, @Nullable Publication actual) {
    List<String> statements = new ArrayList<>();
    if (actual != null) {
      statements.add("DROP PUBLICATION " + actual.name());
    }
    if (expected != null) {
      statements.add(expected.creation());
      if (expected.hasOrdinaryOwner()
          || standby.queryBoolean(
              "SELECT EXISTS (SELECT FROM pg_roles WHERE oid = to_regrole(?) AND rolsuper AND pg_has_role(oid, 'SET'))",
              expected.owner())) {
        statements.add("ALTER PUBLICATION " + expected.name() + " OWNER TO " + expected.owner());
      }
    }
    return String.join("; ", statements);
  }

  private static Map<String, Publication> readPublications(SqlSession session) {
    return Maps.uniqueIndex(
        session.queryRows(
            PUBLICATIONS,
            row ->
                new Publication(
                    row.getString(1),
                    row.getString(2),
                    new Definition(row.getString(3), row.getString(4)),
                    row.getString(5),
                    row.getBoolean(6))),
        Publication::name);
  }
}
