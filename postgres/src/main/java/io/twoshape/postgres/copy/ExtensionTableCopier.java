package io.twoshape.postgres.copy;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps the standby's {@link ExtensionTable}s equal to the primary's. They are small and rarely
 * written, and a seal drains only if they are equal.
 */
public final class ExtensionTableCopier extends Reconciler {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(10);
  private static final String REFUSED_BY_FENCE = "25006";

  private final BooleanSupplier isStreaming;

  public ExtensionTableCopier(ShardTerm term, BooleanSupplier isStreaming) {
    super(term, Duration.ofSeconds(30));
    this.isStreaming = isStreaming;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    if (!epoch.replicating() || epoch.sealed() || !isStreaming.getAsBoolean()) {
      return IDLE_DELAY;
    }
    SqlSession primary = getSession(epoch.primarySite());
    if (ExtensionTable.listTables(primary).isEmpty()) {
      return IDLE_DELAY;
    }
    SqlSession standby = getSession(epoch.primarySite().getOther());
    List<String> failures = new ArrayList<>();
    // The catalog gate names a table that is not writable.
    for (ExtensionTable table : ExtensionTable.listDifferences(primary, standby)) {
      try {
        if (table.writable()) {
          copyRows(epoch, table);
        }
      } catch (DatabaseException e) {
        // A foreign key may accept the rows once another table has been copied.
        failures.add(
            "the copy of the extension's table %s has failed with SQLSTATE %s"
                .formatted(table.name(), e.getSqlState()));
      }
    }
    if (!failures.isEmpty() && term.orders().get().epoch().equals(epoch)) {
      throw new DatabaseException(failures.getFirst());
    }
    return INTERVAL;
  }

  private void copyRows(Epoch epoch, ExtensionTable table) throws InterruptedException {
    SqlSession primary = getSession(epoch.primarySite());
    SqlSession standby = getSession(epoch.primarySite().getOther());
    List<String> rows = table.readRows(primary);
    try {
      standby.execute(
          term.formatCommand(epoch) + "SELECT twoshape.replace_extension_rows(?, ?)",
          table.name(),
          rows);
    } catch (DatabaseException e) {
      if (!e.getSqlState().equals(REFUSED_BY_FENCE)) {
        throw e;
      }
      // The apply worker runs no action of a foreign key, and the stream has carried its results.
      HeartbeatWriter.awaitReplication(epoch.primarySite(), primary, standby, LAG_TIMEOUT);
      primary.execute(
          term.formatFence(epoch)
              + "SELECT twoshape.send_step(format('SELECT twoshape.try_replacing_rows(%L, $1)', ?::text), row_texts => ?)",
          table.name(),
          rows);
    }
  }
}
