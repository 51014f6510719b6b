package io.twoshape.postgres.replication;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.ServerDefaults;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refreshes a materialized view at the standby after each refresh at the primary. After a cutover,
 * it repeats at the new primary a refresh that it had not followed yet, also once the move has
 * ended.
 */
public final class ViewRefresher extends Reconciler {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final String HAS_UNCOPIED_TABLE =
      """
      SELECT EXISTS (SELECT FROM twoshape.user_relations WHERE relkind = 'r'
        AND oid NOT IN (SELECT srrelid FROM pg_subscription_rel WHERE srsubstate = 'r'))
      """;

  /**
   * One site's state of a view.
   *
   * @param followedVersion the other site's version that this one is at least as new as
   * @param primarySince the cutover after which that was recorded; -1 if it never was
   */
  private record View(String name, String version, String followedVersion, long primarySince) {
    /** Returns whether the primary has yet to check for a refresh before the last cutover. */
    boolean isOvertaken(Epoch epoch) {
      return primarySince >= 0 && primarySince != epoch.primarySince();
    }

    boolean isPopulated() {
      return !version.equals("unpopulated");
    }
  }

  private final BooleanSupplier isStreaming;

  public ViewRefresher(ShardTerm term, BooleanSupplier isStreaming) {
    super(term, TIMEOUT);
    this.isStreaming = isStreaming;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    boolean hasWork = epoch.replicating() ? isStreaming.getAsBoolean() : epoch.primarySince() > 0;
    if (!hasWork || epoch.sealed()) {
      return IDLE_DELAY;
    }
    Site primary = epoch.primarySite();
    Map<String, View> originals = readViews(primary);
    if (originals.isEmpty()) {
      return IDLE_DELAY;
    }
    List<String> failures = new ArrayList<>();
    Map<String, View> copies = readCopies(epoch);
    for (String name : Sets.union(copies.keySet(), originals.keySet())) {
      View original = originals.get(name);
      try {
        if (original != null && updateView(epoch, original, copies.get(name))) {
          // A refresh makes the views that read this one outdated.
          originals = readViews(primary);
          copies = readCopies(epoch);
        }
      } catch (DatabaseException e) {
        if (e.getSqlState().equals(BATCH_NOT_CURRENT)
            || Thread.currentThread().isInterrupted()
            || !term.orders().get().epoch().equals(epoch)) {
          return RETRY_DELAY;
        }
        // The message of a data exception may quote a value.
        failures.add(
            "the refresh of materialized view %s has failed: %s"
                .formatted(
                    name,
                    e.getSqlState().startsWith("22")
                        ? "SQLSTATE " + e.getSqlState()
                        : e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new DatabaseException(failures.getFirst());
    }
    return epoch.replicating()
            || originals.values().stream().anyMatch(view -> view.isOvertaken(epoch))
        ? INTERVAL
        : IDLE_DELAY;
  }

  /** Returns whether it has refreshed the view. {@code copy} is null without a standby's view. */
  private boolean updateView(Epoch epoch, View original, @Nullable View copy)
      throws InterruptedException {
    Site primary = epoch.primarySite();
    Site standby = primary.getOther();
    if (original.isOvertaken(epoch)) {
      // Until the epoch is installed, the new primary is closed.
      getSession(primary).execute(term.formatFence(epoch));
      // A standby that is gone, or whose view is new, may have had a refresh. Readers need rows.
      View latest = copy != null && copy.isPopulated() ? copy : original;
      boolean isOutdated =
          latest.isPopulated()
              && (copy == null || !original.followedVersion().equals(copy.version()));
      if (isOutdated) {
        refreshView(epoch, primary, latest);
      }
      recordVersion(epoch, primary, latest);
      return isOutdated;
    }
    if (copy == null || copy.followedVersion().equals(original.version())) {
      return false;
    }
    // The view must show every write that the primary's refresh has seen.
    HeartbeatWriter.awaitReplication(primary, getSession(primary), getSession(standby), TIMEOUT);
    // A new table is empty at the standby until it has been copied.
    if (getSession(standby).queryBoolean(HAS_UNCOPIED_TABLE)) {
      return false;
    }
    refreshView(epoch, standby, original);
    View refreshed = readViews(standby).get(copy.name());
    if (refreshed != null) {
      recordVersion(epoch, primary, refreshed);
    }
    recordVersion(epoch, standby, original);
    return true;
  }

  private void refreshView(Epoch epoch, Site site, View other) throws InterruptedException {
    String defaults = ServerDefaults.readDefaults(term.shard().getUrl(site));
    // The fence comes last, so that no command waits for the refresh.
    runWithoutTimeout(
        site,
        session -> {
          session.execute(
              "SELECT twoshape.refresh_view(?::regclass, ?, ?::jsonb), pg_stat_force_next_flush(); "
                  + formatFence(epoch, site),
              other.name(),
              other.version(),
              defaults);
        });
  }

  private void recordVersion(Epoch epoch, Site site, View other) {
    getSession(site)
        .execute(
            formatFence(epoch, site) + "SELECT twoshape.record_view_version(?::regclass, ?, ?)",
            other.name(),
            other.version(),
            epoch.primarySince());
  }

  private String formatFence(Epoch epoch, Site site) {
    return site == epoch.primarySite() ? term.formatFence(epoch) : term.formatCommand(epoch);
  }

  private Map<String, View> readCopies(Epoch epoch) {
    return epoch.replicating() ? readViews(epoch.primarySite().getOther()) : Map.of();
  }

  private Map<String, View> readViews(Site site) {
    return Maps.uniqueIndex(
        getSession(site)
            .queryRows(
                "SELECT * FROM twoshape.list_materialized_views()",
                row ->
                    new View(row.getString(1), row.getString(2), row.getString(3), row.getLong(4))),
        View::name);
  }
}
