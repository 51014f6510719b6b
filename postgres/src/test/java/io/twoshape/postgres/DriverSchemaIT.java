package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

final class DriverSchemaIT {
  @Test
  void failedCreationLeavesNothing() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    try (SqlSession session = server.connect(server.createDatabase(), "twoshape")) {
      assertThatThrownBy(
              () -> session.execute(DriverSchema.formatCreation("", 0, 0, true) + "SELECT 1 / 0"))
          .hasMessageContaining("division by zero");
      assertThat(DriverSchema.isCreated(session)).isFalse();
    }
  }

  @Test
  void earlierFormatIsNotUpgradedInsideItsRestore() throws Exception {
    assertUpgradeAwaitsTheRestore("");
  }

  /** With several jobs, pg_restore may create the driver's trigger before those of the table. */
  @Test
  @ExpectedFailure("an upgrade inside the restore")
  void earlierFormatIsNotUpgradedInsideAParallelRestore() throws Exception {
    assertUpgradeAwaitsTheRestore(
        "CREATE TRIGGER run_scripts AFTER INSERT ON twoshape.epochs FOR EACH ROW EXECUTE FUNCTION twoshape.run_epoch_scripts()");
  }

  private static void assertUpgradeAwaitsTheRestore(String earlyScript) throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    String database = server.createDatabase();
    String dump = DrivenShard.readDump("release-0.4.0/contract.sql.gz");
    int triggersIndex = dump.indexOf("\nCREATE TRIGGER \"!twoshape_retired_insert");
    try (SqlSession admin = server.connect(database, "admin");
        SqlSession driver = server.connect(database, "twoshape")) {
      runScript(admin, dump.substring(0, triggersIndex) + "\n" + earlyScript);
      String identity = driver.queryTexts("SELECT identity FROM twoshape.control").getFirst();
      assertThat(catchThrowable(() -> DriverSchema.upgradeSchema(driver, identity)))
          .as("an upgrade inside the restore")
          .hasMessageContaining("finish the restore");

      runScript(admin, dump.substring(triggersIndex));
      DriverSchema.upgradeSchema(driver, identity);

      assertThat(DriverSchema.readControlRow(driver, identity)).isPresent();
    }
  }

  private static void runScript(SqlSession session, String script) {
    session.execute("DO " + Sql.quoteText("BEGIN EXECUTE " + Sql.quoteText(script) + "; END"));
  }
}
