package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The shipped address plan, unchanged, on real control nodes and servers under writers of both
 * shapes.
 */
final class PostgresAddressSplitIT {
  @Test
  void everyRowKeepsItsLastWriteThroughAMoveARollbackContractAndCleanup(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    TestServer serverA = TestServer.getShared(Site.A);
    TestServer serverB = TestServer.getShared(Site.B);
    DatabaseUrl source = serverA.createUrl(serverA.createDatabase(), "app");
    DatabaseUrl target = serverB.createUrl(serverB.createDatabase(), "app");
    try (SqlSession owner = serverA.connect(source.database(), "owner")) {
      owner.execute(AddressWriters.TABLES);
    }
    try (PostgresCluster cluster = new PostgresCluster(root);
        AddressWriters writers = new AddressWriters(List.of(source, target));
        SqlSession app = serverB.connect(target.database(), "app")) {
      cluster.startNodes(source, target);
      cluster.runCommand(
          "migrate start " + Installation.resolvePath("examples/postgres/split-address.yaml"));
      cluster.runCommand("migrate advance --to site-cutover");
      writers.awaitWrites(/* oldShape= */ true);
      writers.awaitWrites(/* oldShape= */ false);

      int leaderId = cluster.attachNodes().getStatus().controlLeaderId();
      cluster.attachNodes().nodes().killNode(leaderId);
      writers.awaitWrites(/* oldShape= */ true);
      cluster.runCommand("node start --id " + leaderId);
      cluster.runCommand("migrate rollback --to expand --force");
      writers.awaitWrites(/* oldShape= */ true);

      cluster.runCommand("migrate advance --to contract --force");
      writers.awaitWrites(/* oldShape= */ false);
      assertThatThrownBy(() -> app.execute("UPDATE public.shipments SET address = NULL"))
          .hasMessageContaining("the old shape of this table is closed");
      cluster.runCommand("migrate cleanup --force");
      writers.awaitWrites(/* oldShape= */ false);
      writers.assertRows(app);
    }
  }
}
