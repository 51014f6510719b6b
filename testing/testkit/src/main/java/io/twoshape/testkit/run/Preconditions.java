package io.twoshape.testkit.run;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.schema.Table;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.scenario.Scenario;

/** Refuses, before anything is written, a scenario that cannot run on a cluster. */
final class Preconditions {
  private Preconditions() {}

  static void requireRunnable(Scenario scenario, ClusterConfig config, Epoch epoch) {
    Table table = epoch.findTable(ShipmentGenerator.TABLE);
    // A cluster on PostgreSQL learns of a table with its first migration.
    if ((table == null
            ? scenario.postgres() == null
            : !table.shape().name().equals(ShipmentGenerator.OLD_SHAPE))
        || epoch.phase() != Phase.BASELINE
        || epoch.primarySite() != Site.A) {
      throw new ClusterException(
          "a scenario needs table shipments in shape v1, phase baseline and primary site a; the cluster is in phase %s at site %s"
              .formatted(epoch.phase(), epoch.primarySite()));
    }
    if (!config.local() && scenario.hasFault(Fault.Kind::needsLocalProcess)) {
      throw new ClusterException(
          "the scenario has process or disk faults, which need a cluster on this machine");
    }
    boolean changesLink =
        scenario.hasFault(Fault.Kind::needsLinkEmulation)
            || scenario.steps().stream()
                .anyMatch(step -> step.action() instanceof Action.LaggedCutover);
    if (changesLink && !config.allowsLinkEmulation()) {
      throw new ClusterException(
          "the scenario cuts or slows links, which needs the cluster setting link_emulation");
    }
  }
}
