package io.twoshape.postgres.replication;

import io.twoshape.core.driver.WorkOrder;
import java.util.Collection;
import java.util.List;

/**
 * Caps the rate of a subscription's copy, which has no such setting, by a trigger at the standby.
 */
record CopyThrottle(StreamEndpoint standby) {
  /** A new leader keeps the last rate until it has an order. */
  void setRate(WorkOrder order) {
    if (!order.equals(WorkOrder.NONE)) {
      standby
          .session()
          .execute(
              "SELECT setval('twoshape.copy_delay', ?)",
              order.rowsPerSecondMax() == 0 ? 0 : Math.round(1e9 / order.rowsPerSecondMax()));
    }
  }

  void addTriggers(Collection<String> tables) {
    standby
        .session()
        .execute(
            standby.fence()
                + "SET LOCAL lock_timeout = '50ms'; SELECT twoshape.add_copy_throttle(unnest(?::regclass[]))",
            List.copyOf(tables));
  }

  void dropTriggers() {
    // The drop of a trigger that no check has seen would invalidate every table's verification.
    standby
        .session()
        .execute(
            "SELECT twoshape.check_dropped_objects() WHERE EXISTS (SELECT FROM pg_trigger WHERE tgname = 'twoshape_throttle')");
    standby.runScripts(
        """
        SELECT format('SET LOCAL lock_timeout = ''2s''; DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
        FROM pg_trigger WHERE tgname = 'twoshape_throttle'
        """);
  }
}
