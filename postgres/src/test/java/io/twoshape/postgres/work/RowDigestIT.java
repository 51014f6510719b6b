package io.twoshape.postgres.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

final class RowDigestIT {
  @Test
  void everyCombinationOfSimilarValuesHasItsOwnHash() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    try (SqlSession session = server.connect(server.createDatabase(), "owner")) {
      session.execute(
          """
          CREATE COLLATION public.caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
          CREATE TABLE public.t (first text, second varchar(9) COLLATE public.caseless, third text, number numeric);
          INSERT INTO public.t
          WITH texts AS (SELECT unnest(ARRAY[NULL, '', ' ', 'a', 'A', 'a ', 'aa', ',']))
          SELECT * FROM texts AS first, texts AS second, texts AS third, unnest(ARRAY[NULL, 0, 1.0, 1.00])
          """);
      String hash = RowDigest.formatHash(CatalogTable.readTable(session, "public.t"));
      assertThat(session.queryLong("SELECT count(DISTINCT " + hash + ") FROM public.t AS t"))
          .isEqualTo(8 * 8 * 8 * 4);
    }
  }
}
