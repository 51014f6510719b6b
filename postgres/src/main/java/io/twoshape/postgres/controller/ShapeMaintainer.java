package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.shape.BypassRecord;
import io.twoshape.postgres.shape.ConversionChecks;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeRepairs;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.shape.ViewFence;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.upgrade.StampUpgrade;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Applies the {@link ShapeRepairs} of one database between epochs. DDL is not replicated, so each
 * site has its own.
 */
public final class ShapeMaintainer extends Reconciler {
  private static final Duration FENCE_INTERVAL = Duration.ofMillis(500);

  private static final String REQUIRE_OWNERSHIP =
      """
      SELECT twoshape.raise_if_present(format('role %I does not own partition %s, so the migration cannot finish; run ALTER TABLE %2$s OWNER TO %s', current_user, relid, root.relowner::regrole))
      FROM pg_class AS root, pg_partition_tree(root.oid) JOIN pg_class AS partition ON partition.oid = relid
      WHERE root.oid = ?::regclass AND level > 0 AND NOT pg_has_role(partition.relowner, 'USAGE')
      """;

  private final Site site;

  /** The attempt whose trigger was last seen to miss writes, or 0. */
  private long bypassedAttempt;

  public ShapeMaintainer(ShardTerm term, Site site) {
    super(term, Duration.ofSeconds(30));
    this.site = site;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    boolean primary = epoch.primarySite() == site;
    if (epoch.sealed()
        || !(primary || epoch.replicating())
        || epoch.tables().stream().noneMatch(Table::hasTwoReadableShapes)) {
      return IDLE_DELAY;
    }
    SqlSession session = getSession(site);
    repairTables(session, epoch);
    // The removal of a view's fence waits for the table's lock, which no probe observes.
    return ViewFence.hasFencedView(session, epoch) ? FENCE_INTERVAL : IDLE_DELAY;
  }

  private void repairTables(SqlSession session, Epoch epoch) {
    DriverSchema.ControlRow control =
        DriverSchema.readControlRow(session, term.shard().formatIdentity(site)).orElse(null);
    if (control != null && epoch.primarySite() != site) {
      ShapeLayout.listInstalled(session, epoch)
          .forEach(layout -> StampUpgrade.addStandbyColumn(session, layout, term.term()));
    }
    if (control == null
        || session.queryLong("SELECT max(number) FROM twoshape.epochs") != epoch.number()) {
      return;
    }
    Consumer<String> runScript =
        script -> {
          if (!script.isEmpty()) {
            session.execute(
                term.formatFence(epoch)
                    + ShapeScripts.formatUnchangedCheck("script_epoch", control.scriptEpoch())
                    + ShapeScripts.formatUnchangedCheck("loss_fence_id", control.lossFenceId())
                    + "SET LOCAL lock_timeout = '500ms'; SELECT twoshape.run_script(?)",
                script);
          }
        };
    List<DatabaseException> failures = new ArrayList<>();
    for (ShapeLayout layout : ShapeLayout.listInstalled(session, epoch)) {
      try {
        repairTable(new ShapeRepairs(session, layout), epoch, control.lossFenceId(), runScript);
      } catch (DatabaseException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getLast();
    }
  }

  private void repairTable(
      ShapeRepairs repairs, Epoch epoch, long lossFenceId, Consumer<String> runScript) {
    repairs.session().execute(REQUIRE_OWNERSHIP, repairs.layout().stored().quoteName());
    repairs.requireSourceColumns();
    Table table = repairs.layout().table();
    boolean converts =
        epoch.primarySite() == site && !table.isRolledBack() && repairs.layout().needsConversion();
    String triggerModes = repairs.planTriggerModes();
    if (!triggerModes.isEmpty() || repairs.hasUnrecordedTrigger()) {
      runScript.accept(
          (epoch.primarySite() == site
                  ? new BypassRecord(repairs.layout()).formatRecording(false)
                  : "")
              + triggerModes
              + (converts && !triggerModes.isEmpty() ? ShapeRepairs.RESTART_SCAN : "")
              + repairs.formatTriggerRecording(converts));
    }
    if (epoch.primarySite() == site && epoch.replicating()) {
      StampUpgrade.requireStandbyColumn(() -> getSession(site.getOther()), repairs.layout());
    }
    String reinstallation = repairs.planReinstallation(converts ? lossFenceId : 0);
    if (!reinstallation.isEmpty()) {
      runScript.accept(
          reinstallation
              + repairs.formatTriggerRecording(false)
              + (converts ? repairs.planKeyReplacement() : ""));
    }
    runScript.accept(repairs.planDefaultRecord());
    runScript.accept(repairs.planDetachedPartitions());
    if (converts) {
      reportBypass(repairs.findBypass(), repairs.layout().migration().attempt(), runScript);
    }
    runScript.accept(repairs.planNewPartitions(converts));
    repairs.requireSameTable();
    if (converts && epoch.phase().compareTo(Phase.READ_FLIP) >= 0) {
      repairs
          .session()
          .execute("SELECT twoshape.raise_if_present(" + ConversionChecks.UNVERIFIED_REASON + ")");
    }
  }

  private void reportBypass(Optional<String> bypass, long attempt, Consumer<String> runScript) {
    if (bypass.isPresent()) {
      bypassedAttempt = attempt;
      runScript.accept(
          "DELETE FROM twoshape.checkpoints; UPDATE twoshape.progress SET verification_id = 0 WHERE verification_id <> 0");
      throw new DatabaseException(bypass.get());
    }
    runScript.accept(bypassedAttempt == attempt ? ShapeRepairs.RESTART_SCAN : "");
    bypassedAttempt = 0;
  }
}
