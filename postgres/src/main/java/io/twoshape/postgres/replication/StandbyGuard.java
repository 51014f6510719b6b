package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;

/** Keeps applications out of the standby database, also before its copy and after a new grant. */
public final class StandbyGuard extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private static final String IS_ACCESSIBLE =
      """
      SELECT is_open
        OR EXISTS (SELECT FROM aclexplode(coalesce(datacl, acldefault('d', datdba))) WHERE privilege_type = 'CONNECT' AND pg_get_userbyid(grantee) <> session_user)
        OR EXISTS (SELECT FROM twoshape.list_sessions())
      FROM twoshape.fence, pg_database WHERE datname = current_database()
      """;

  private volatile boolean attempted;

  public StandbyGuard(ShardTerm term) {
    super(term, Duration.ofSeconds(5));
  }

  /** Returns whether this term has closed the standby of the running move, or failed to. */
  public boolean hasAttempted() {
    return attempted;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    boolean moving = epoch.replicating() && !epoch.tables().isEmpty();
    try {
      if (moving && !epoch.sealed()) {
        closeStandby(epoch);
      }
    } finally {
      attempted = moving;
    }
    return moving ? INTERVAL : IDLE_DELAY;
  }

  private void closeStandby(Epoch epoch) {
    Site site = epoch.primarySite().getOther();
    SqlSession session = getSession(site);
    if (DriverSchema.isCreated(session) && !session.queryBoolean(IS_ACCESSIBLE)) {
      return;
    }
    String identity = term.shard().formatIdentity(site);
    if (DriverSchema.readControlRow(session, identity).isEmpty()) {
      // A database with tables may be someone else's.
      if (!MoveChecks.isEmpty(session)) {
        throw new DatabaseException(MoveChecks.NOT_EMPTY);
      }
      session.execute(
          DriverSchema.formatCreation(identity, term.term(), 0, false)
              + "SELECT twoshape.set_fence(false), twoshape.revoke_connect()");
    }
    // A cutover may have opened it meanwhile. The commands would then fail as stale.
    if (session.queryBoolean(IS_ACCESSIBLE) && term.orders().get().epoch().equals(epoch)) {
      session.execute(
          term.formatCommand(epoch)
              + "SELECT twoshape.set_serving(false), twoshape.revoke_connect()");
      session.execute(
          term.formatCommand(epoch)
              + """
              UPDATE twoshape.control SET copy_failure = 'the standby was open after a restore or a failover' FROM twoshape.fence WHERE is_open;
              SELECT twoshape.terminate_sessions(), twoshape.set_fence(false)
              """);
    }
  }
}
