package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what stops a shard from leaving site {@code source}. It changes no database. */
public record MoveChecks(Shard shard, Site source, Function<Site, SqlSession> sessions) {
  static final String NOT_EMPTY =
      "the database is not empty, and is no current copy; drop it and create it again";

  private static final int VERSION_MIN = 17;

  private record Requirement(String description, boolean used) {}

  /** Returns the blockers of a first copy. */
  public List<String> listCopyBlockers() throws InterruptedException {
    Site target = source.getOther();
    List<String> blockers = new ArrayList<>();
    for (Site site : Site.values()) {
      if (sessions.apply(site).queryLong("SHOW server_version_num") < VERSION_MIN * 10_000L) {
        blockers.add(
            shard.locateMessage(
                site,
                "a site move needs PostgreSQL " + VERSION_MIN + " or later; upgrade the server"));
      }
    }
    if (!blockers.isEmpty()) {
      return blockers;
    }
    blockers.addAll(listCommonBlockers());
    if (!isEmpty(sessions.apply(target))) {
      blockers.add(shard.locateMessage(target, NOT_EMPTY));
    }
    for (Site site : Site.values()) {
      if (shard.getUrl(site).findPassword().isEmpty()
          && !sessions.apply(site.getOther()).queryBoolean("SHOW is_superuser")) {
        blockers.add(
            shard.locateMessage(
                site, "a subscription needs a password for this database; add it to ~/.pgpass"));
      }
    }
    return blockers.isEmpty() ? tryRestore() : blockers;
  }

  /** Returns the blockers of a cutover to a standby that has been copied. */
  public List<String> listCutoverBlockers() {
    Site target = source.getOther();
    List<String> blockers = new ArrayList<>(listCommonBlockers());
    blockers.addAll(queryBlockers(source, "seal-blockers"));
    Sets.symmetricDifference(readObjects(source), readObjects(target)).stream()
        .map(List::getFirst)
        .distinct()
        .sorted()
        .forEach(
            name ->
                blockers.add(
                    shard.locateMessage(
                        target,
                        name
                            + " differs from site "
                            + source
                            + "; DDL is not replicated, so run it at both sites")));
    return blockers;
  }

  static boolean isEmpty(SqlSession session) {
    return !DriverSchema.isCreated(session)
        && session.queryLong(Sql.withUserRelations("SELECT count(*) FROM user_relations")) == 0;
  }

  private List<String> listCommonBlockers() {
    Site target = source.getOther();
    Set<String> available =
        readRequirements(target).map(Requirement::description).collect(Collectors.toSet());
    List<String> missing =
        readRequirements(source)
            .filter(Requirement::used)
            .map(Requirement::description)
            .filter(text -> !available.contains(text))
            .map(
                text ->
                    shard.locateMessage(
                        target, "it lacks what site " + source + " has: " + text + "; add it"))
            .toList();
    return Stream.of(
            queryBlockers(source, "server-blockers"),
            queryBlockers(source, "content-blockers"),
            queryBlockers(target, "server-blockers"),
            missing)
        .flatMap(List::stream)
        .toList();
  }

  /** Finds the rest, such as a missing extension, tablespace or privilege. */
  private List<String> tryRestore() throws InterruptedException {
    SqlSession target = sessions.apply(source.getOther());
    String schema = SchemaDump.dumpSchema(shard.getUrl(source));
    try {
      return target.callAndRollBack(
          () -> {
            target.execute(
                DriverSchema.formatCreation("", 0, 0, false) + "SELECT twoshape.run_script(?)",
                schema);
            return List.of();
          });
    } catch (DatabaseException e) {
      return List.of(
          shard.locateMessage(
              source.getOther(),
              "the schema of site " + source + " cannot be created here: " + e.getMessage()));
    }
  }

  private List<String> queryBlockers(Site site, String scriptName) {
    return sessions
        .apply(site)
        .queryTexts(Sql.withUserRelations(Sql.loadScript(scriptName)))
        .stream()
        .map(text -> shard.locateMessage(site, text))
        .toList();
  }

  private Stream<Requirement> readRequirements(Site site) {
    return sessions
        .apply(site)
        .queryRows(
            Sql.loadScript("roles"), row -> new Requirement(row.getString(1), row.getBoolean(2)))
        .stream();
  }

  private Set<List<String>> readObjects(Site site) {
    return Set.copyOf(
        sessions
            .apply(site)
            .queryRows(
                Sql.withUserRelations(Sql.loadScript("objects")),
                row -> List.of(row.getString(1), row.getString(2))));
  }
}
