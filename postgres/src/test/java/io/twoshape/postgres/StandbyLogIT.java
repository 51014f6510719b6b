package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Status refers to the standby's log for the stream's errors, so the driver must add none. */
final class StandbyLogIT {
  @Test
  void driverCausesNoErrorWhileATableIsBeingCopied() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), server)) {
      // Every copy of this table fails but the subscription's, which does not end.
      shard.createTables(
          ShapeFixture.ADDRESS_TABLE
              + """
              ;
              CREATE FUNCTION delay_row() RETURNS boolean LANGUAGE plpgsql AS $$
              BEGIN
                PERFORM pg_sleep(600) WHERE current_query() IS NULL;
                RETURN current_query() !~ '^COPY';
              END $$;
              CREATE TABLE slow (id int PRIMARY KEY CHECK (delay_row())); INSERT INTO slow VALUES (1)
              """);
      shard.startMigration("target_site: b\n" + ShapeFixture.readAddressPlan());
      String uncopiedTables =
          "SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate <> 'r'";
      shard.waitUntil(() -> shard.queryAsAdmin(Site.B, uncopiedTables).equals(List.of("slow")));
      Path log = server.directory.resolve("log");
      int lineCount = Files.readAllLines(log).size();
      shard.advanceTo(Phase.DUAL_SHAPE);
      List<String> epoch = List.of(Long.toString(shard.getEpoch().number()));
      String lastEpoch = "SELECT max(number) FROM twoshape.epochs";
      shard.waitUntil(() -> shard.queryAsAdmin(Site.B, lastEpoch).equals(epoch));
      // Three probes of the standby, each of which starts the steps that depend on it.
      Thread.sleep(1500);
      assertThat(Files.readAllLines(log).stream().skip(lineCount))
          .noneMatch(line -> line.contains("ERROR"));
    }
  }
}
