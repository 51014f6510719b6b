package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.PostgresPrograms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Reads schemas in a form in which the order of a table's columns makes no difference. */
final class SchemaDumps {
  private SchemaDumps() {}

  /** Returns pg_dump's statements for everything but schema twoshape, each with sorted lines. */
  static List<String> dumpSchema(DrivenShard shard, Site site) throws InterruptedException {
    return dumpStatements(shard, site, "--exclude-schema=twoshape");
  }

  /** As above, with schema twoshape. */
  static List<String> dumpStatements(DrivenShard shard, Site site) throws InterruptedException {
    return dumpStatements(shard, site, "--exclude-schema=pg_catalog");
  }

  private static List<String> dumpStatements(DrivenShard shard, Site site, String selection)
      throws InterruptedException {
    String dump =
        PostgresPrograms.runClient(
            shard.shard.getUrl(site),
            "",
            Duration.ofMinutes(1),
            "pg_dump",
            "--schema-only",
            selection);
    List<String> statements = new ArrayList<>();
    for (String statement : dump.replaceAll("(?m)^(--|\\\\).*\n", "").split(";\n", -1)) {
      statements.add(
          String.join(
              " ", statement.lines().map(line -> line.replaceFirst(",$", "")).sorted().toList()));
    }
    return statements.stream().map(String::strip).sorted().toList();
  }

  /** Returns the same for a new database in which the owner has run {@code script}. */
  static List<String> dumpOfflineSchema(String script) throws Exception {
    try (DrivenShard offline = new DrivenShard()) {
      offline.createTables(script);
      return dumpSchema(offline, Site.A);
    }
  }
}
