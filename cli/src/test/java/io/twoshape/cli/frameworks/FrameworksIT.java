package io.twoshape.cli.frameworks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.frameworks.OrmApplication.Action;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The recipes of docs/postgres/frameworks.md. No application has a setting for twoshape. */
final class FrameworksIT {
  private static final int ROW_COUNT = 2000;
  private static final String START =
      "migrate start " + Framework.SOURCE_DIRECTORY.resolve("plan.yaml");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final TestServer server = TestServer.getShared(Site.A);
  private final String database = server.createDatabase();
  private final OrderWorkload workload = new OrderWorkload();
  private final List<OrmApplication> applications = new ArrayList<>();

  FrameworksIT() throws Exception {}

  @AfterEach
  void stopProcesses() {
    applications.forEach(OrmApplication::close);
    new PostgresCluster(root).close();
  }

  @ParameterizedTest
  @EnumSource
  void twoVersionsShareTheRowsUntilContractAndTheFrameworkMigratesAfterwards(Framework framework)
      throws Exception {
    OrmApplication oldVersion = startApplication(framework, 1, database);
    OrmApplication newVersion = startApplication(framework, 2, database);
    oldVersion.runAction(Action.MIGRATE);
    workload.insertRows(oldVersion, Action.INSERT_ALL, ROW_COUNT);
    new PostgresCluster(root)
        .runCommand(
            "cluster start --set quiet_period_ms=1000 --database postgresql://twoshape@"
                + server.createUrl(database, "twoshape"));

    runUnderLoad(START, oldVersion);
    runUnderLoad("migrate advance --to dual-shape", oldVersion);
    newVersion.runAction(Action.VALIDATE);
    newVersion.runAction(Action.MIGRATE);
    runUnderLoad("migrate advance --to backfill", oldVersion, newVersion);

    // Without --force, the shape-quiet gate must tell the two versions' statements apart.
    runUnderLoad("migrate rollback --to baseline", oldVersion);
    assertThatThrownBy(() -> workload.insertRows(newVersion, Action.INSERT, 1))
        .hasMessageContaining("read-only below dual-shape");
    runUnderLoad(START, oldVersion);
    runUnderLoad("migrate advance --to dual-shape", oldVersion);
    runUnderLoad("migrate advance --to read-flip", oldVersion, newVersion);

    runUnderLoad("migrate advance --to contract --yes", newVersion);
    assertOnlyWritesFail(oldVersion);
    runUnderLoad("migrate cleanup --yes", newVersion);
    assertVersionFails(oldVersion);
    assertSchemaEqualsThatOfANewDatabase(framework, 2);

    OrmApplication nextVersion = startApplication(framework, 3, database);
    assertThatThrownBy(() -> nextVersion.runAction(Action.VALIDATE)).hasMessageContaining("note");
    nextVersion.runAction(Action.MIGRATE);
    checkVersions(newVersion, nextVersion);
    assertSchemaEqualsThatOfANewDatabase(framework, 3);
  }

  private void runUnderLoad(String arguments, OrmApplication... versions) throws Exception {
    var command = new FutureTask<>(() -> new PostgresCluster(root).runCommand(arguments), null);
    Thread.startVirtualThread(command);
    while (!command.isDone()) {
      workload.runRound(List.of(versions));
    }
    command.get();
    checkVersions(versions);
  }

  private void checkVersions(OrmApplication... versions) throws IOException {
    workload.runRound(List.of(versions));
    for (OrmApplication version : versions) {
      version.runAction(Action.VALIDATE);
      workload.checkTable(version);
    }
  }

  private void assertOnlyWritesFail(OrmApplication oldVersion) throws IOException {
    String closed = "the old shape of this table is closed";
    OrmApplication.Order row =
        new OrmApplication.Order(workload.getFirstRow().id(), "late", 1, 1, null);
    for (Action action : List.of(Action.RENAME, Action.INCREMENT)) {
      assertThatThrownBy(() -> oldVersion.runAction(action, row), "%s", action)
          .hasMessageContaining(closed);
    }
    assertThatThrownBy(() -> workload.insertRows(oldVersion, Action.INSERT, 1))
        .hasMessageContaining(closed);
    workload.checkTable(oldVersion);
  }

  private void assertVersionFails(OrmApplication oldVersion) {
    OrmApplication.Order row = workload.getFirstRow();
    for (Action action : List.of(Action.VALIDATE, Action.LIST, Action.RENAME, Action.INCREMENT)) {
      assertThatThrownBy(() -> oldVersion.runAction(action, row), "%s", action)
          .hasMessageFindingMatch("column \\S+( of relation \\S+)? does not exist|missing column");
    }
    assertThatThrownBy(() -> workload.insertRows(oldVersion, Action.INSERT, 1))
        .hasMessageContaining("does not exist");
  }

  private void assertSchemaEqualsThatOfANewDatabase(Framework framework, int version)
      throws IOException {
    String newDatabase = server.createDatabase();
    startApplication(framework, version, newDatabase).runAction(Action.MIGRATE);
    assertThat(describeTable(database))
        .containsExactlyInAnyOrderElementsOf(describeTable(newDatabase));
  }

  private List<String> describeTable(String name) {
    try (SqlSession owner = server.connect(name, "owner")) {
      return owner.queryTexts(
          """
          SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), attnotnull, atthasdef, attidentity)
          FROM pg_attribute WHERE attrelid = 'public.orders'::regclass AND attnum > 0 AND NOT attisdropped
          UNION ALL SELECT conname || ' ' || pg_get_constraintdef(oid) FROM pg_constraint
          WHERE conrelid = 'public.orders'::regclass AND contype <> 'n'
          UNION ALL SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' AND tablename = 'orders'
          UNION ALL SELECT tgname FROM pg_trigger WHERE tgrelid = 'public.orders'::regclass AND NOT tgisinternal
          """);
    }
  }

  private OrmApplication startApplication(Framework framework, int version, String name)
      throws IOException {
    OrmApplication application =
        new OrmApplication(
            version,
            framework.installRelease(version, root),
            server.createUrl(name, "owner"),
            root.resolve("%s-v%d.log".formatted(name, version)));
    applications.add(application);
    return application;
  }
}
