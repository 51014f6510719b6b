package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a new target database must refuse, and what it cannot continue. */
final class MoveTargetIT {
  private static final String PLAN = "name: move\ntarget_site: b\ntable: notes\nfrom: v1\n";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  MoveTargetIT() throws Exception {}

  @Test
  void targetThatTheManualCreatesRefusesItsOwnerUntilTheCutover() throws IOException {
    List<String> statements =
        Pattern.compile("(?s)```sql\n([^`]*ALLOW_CONNECTIONS.*?)```")
            .matcher(Files.readString(Path.of("../docs/guide/move.md")))
            .results()
            .flatMap(match -> match.group(1).lines())
            .toList();
    assertThat(statements).isNotEmpty();
    move.endTerm();
    try (SqlSession admin = shard.getServer(Site.B).connect("postgres", "admin")) {
      admin.execute("DROP DATABASE " + move.getDatabase(Site.B) + " WITH (FORCE)");
      for (String statement : statements) {
        admin.execute(
            statement
                .replace("DATABASE shop", "DATABASE " + move.getDatabase(Site.B))
                .replaceAll("\\bshop\\b", "owner"));
        assertThatThrownBy(() -> move.runSql(Site.B, "owner", "SELECT"), statement)
            .hasMessageFindingMatch("permission denied|not currently accepting");
      }
    }
    shard.startNextTerm();
    shard.createTables(MoveFixture.NOTES);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.SITE_CUTOVER);
    move.runSql(Site.B, "owner", "INSERT INTO notes VALUES (1)");
    assertThat(move.isOpen(Site.B)).isTrue();
  }

  @Test
  void storedTransactionIdsAreNamedBeforeAnyChange() {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE DOMAIN stamp AS bigint DEFAULT txid_current(); CREATE TYPE progress AS (position pg_lsn);
            CREATE TABLE outbox (id int PRIMARY KEY, typed xid8, defaulted bigint DEFAULT txid_current(), nested progress[], plain bigint);
            CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.plain := TXID_CURRENT (); RETURN NEW; END';
            CREATE FUNCTION get_horizon() RETURNS xid8 RETURN pg_snapshot_xmin(pg_current_snapshot());
            CREATE FUNCTION get_one() RETURNS int RETURN 1
            """);
    assertThat(shard.inspectPlan(PLAN).blockers())
        .allMatch(blocker -> blocker.contains("[server-counter]"))
        .map(blocker -> blocker.replaceFirst(".*: (\\w+ \\S+) uses .*", "$1"))
        .containsExactlyInAnyOrder(
            "column public.outbox.typed",
            "column public.outbox.defaulted",
            "column public.outbox.nested",
            "domain public.stamp",
            "function public.audit()",
            "function public.get_horizon()");
    assertThat(shard.queryAsAdmin(Site.A, "SELECT to_regnamespace('twoshape')"))
        .containsOnlyNulls();
    assertThat(shard.inspectPlan(PLAN + "waive: [{check: server-counter}]").blockers()).isEmpty();
  }
}
