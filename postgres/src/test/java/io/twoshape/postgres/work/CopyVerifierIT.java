package io.twoshape.postgres.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

final class CopyVerifierIT {
  private static final String TABLE =
      "CREATE SCHEMA twoshape; CREATE TABLE public.holders AS SELECT 'dock' AS resource; ";

  /**
   * Each wait for a heartbeat replays a deletion of a duplicate row, and the first also an insert.
   */
  private static final String SCRIPTED_STREAM =
      """
      INSERT INTO public.holders VALUES ('dock'); CREATE SEQUENCE public.rounds;
      CREATE FUNCTION public.replay_changes() RETURNS bigint LANGUAGE sql AS $$
        DELETE FROM public.holders WHERE ctid = (SELECT max(ctid) FROM public.holders);
        INSERT INTO public.holders SELECT 'dock' WHERE nextval('public.rounds') = 1;
        SELECT currval('public.rounds')
      $$;
      CREATE VIEW twoshape.heartbeats AS SELECT 'a' AS site, public.replay_changes() AS number
      """;

  @Test
  void duplicateRowThatExistsOnlyBetweenThePrimarysReadsIsNoMismatch() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    try (SqlSession primary = server.connect(server.createDatabase(), "owner");
        SqlSession locker = server.connect(primary.getUrl().database(), "owner");
        SqlSession standby = server.connect(server.createDatabase(), "owner")) {
      primary.execute(
          TABLE + "CREATE TABLE twoshape.heartbeats AS SELECT 'a' AS site, 0 AS number");
      standby.execute(TABLE + SCRIPTED_STREAM);
      Findings findings =
          new CopyVerifier(Site.A, primary, locker, standby)
              .comparePart(CatalogTable.readTable(primary, "public.holders"), 0, 1);
      assertThat(findings.mismatch()).isEmpty();
    }
  }
}
