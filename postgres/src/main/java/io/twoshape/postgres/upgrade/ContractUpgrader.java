package io.twoshape.postgres.upgrade;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;

/**
 * Applies {@link ContractUpgrade} to one database, once. DDL is not replicated, so each site has
 * its own.
 */
public final class ContractUpgrader extends Reconciler {
  private final Site site;
  private boolean upgraded;

  public ContractUpgrader(ShardTerm term, Site site) {
    super(term, Duration.ofSeconds(30));
    this.site = site;
  }

  @Override
  protected Duration runStep(Orders orders) {
    if (upgraded) {
      return IDLE_DELAY;
    }
    Epoch epoch = orders.epoch();
    List<Table> tables = epoch.tables().stream().filter(ContractUpgrade::hasRetiredShape).toList();
    if (!tables.isEmpty()
        && !epoch.sealed()
        && (epoch.primarySite() == site || epoch.replicating())) {
      upgraded = tryUpgradeTables(getSession(site), epoch, tables);
    }
    return IDLE_DELAY;
  }

  /** Returns false while the database lacks {@code epoch}. */
  private boolean tryUpgradeTables(SqlSession session, Epoch epoch, List<Table> tables) {
    if (DriverSchema.readControlRow(session, term.shard().formatIdentity(site))
            .filter(control -> control.epoch() == epoch.number())
            .isEmpty()
        || session.queryLong("SELECT max(number) FROM twoshape.epochs") != epoch.number()) {
      return false;
    }
    if (session.queryBoolean("SELECT has_required_triggers FROM twoshape.control")) {
      return true;
    }
    for (Table table : tables) {
      for (String script : ContractUpgrade.planScripts(session, epoch, table)) {
        session.execute(term.formatFence(epoch) + "SELECT twoshape.run_script(?)", script);
      }
    }
    session.execute(
        "UPDATE twoshape.control SET has_required_triggers = true; " + term.formatFence(epoch));
    return true;
  }
}
