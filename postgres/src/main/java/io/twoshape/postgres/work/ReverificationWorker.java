package io.twoshape.postgres.work;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.replication.MoveChecks;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares a table again once DDL or a server's restart has invalidated its verification. */
final class ReverificationWorker extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private record TableState(String name, String fingerprint, boolean verified) {}

  private record Candidate(TableState primary, TableState standby) {}

  private final BooleanSupplier isCopyVerified;
  private final Queue<Candidate> candidates = new ArrayDeque<>();

  /** A table that differs is compared again only after its next change. */
  private final Map<Candidate, String> mismatches = new ConcurrentHashMap<>();

  private @Nullable VerificationRun run;
  private Site primarySite = Site.A;

  /** It works while {@code isCopyVerified}: a streaming copy has passed a full verification. */
  ReverificationWorker(ShardTerm term, BooleanSupplier isCopyVerified) {
    super(term, Duration.ofMinutes(5));
    this.isCopyVerified = isCopyVerified;
  }

  /** Returns the differences that it has found, each with its remedy. */
  List<String> listMismatches() {
    return mismatches.values().stream().sorted().toList();
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    if (!CutoverMonitor.isCutoverPossible(epoch)
        || !isCopyVerified.getAsBoolean()
        || epoch.primarySite() != primarySite) {
      primarySite = epoch.primarySite();
      candidates.clear();
      mismatches.clear();
      run = null;
      closeSessions();
      if (!CutoverMonitor.isCutoverPossible(epoch) || !isCopyVerified.getAsBoolean()) {
        return IDLE_DELAY;
      }
    }
    if (epoch.sealed() || orders.work().paused()) {
      closeSessions();
      return IDLE_DELAY;
    }
    if (candidates.isEmpty()) {
      List<Candidate> unverified = listUnverifiedTables();
      mismatches.keySet().retainAll(unverified);
      unverified.stream().filter(each -> !mismatches.containsKey(each)).forEach(candidates::add);
      if (candidates.isEmpty()) {
        closeSessions();
        return IDLE_DELAY;
      }
      return Duration.ZERO;
    }
    compareRound(candidates.element());
    // A table that is invalidated all the time must not be scanned without a break.
    return candidates.isEmpty() ? INTERVAL : Duration.ZERO;
  }

  private void compareRound(Candidate candidate) throws InterruptedException {
    if (run == null) {
      run =
          new VerificationRun(
              primarySite,
              term.orders(),
              this::getSession,
              new Checkpoint("reverification", candidate.toString(), term),
              List.of(),
              List.of(candidate.primary().name()));
    }
    if (!run.isDone()) {
      run.runRound();
    }
    String mismatch = run.getFindings().mismatch();
    if (!mismatch.isEmpty()) {
      mismatches.put(
          candidate,
          term.shard()
              .locateMessage(
                  primarySite.getOther(),
                  mismatch + "; " + describeRemedy(candidate.primary().name())));
    }
    if (run.isDone()) {
      run.getCheckpoint().deleteScan(getSession(primarySite));
      run = null;
      candidates.remove();
    }
  }

  /** Dropping the plan's table would also drop its view and triggers. */
  private String describeRemedy(String table) {
    return (hasTrigger(table, "twoshape_row_hash")
            ? "if a generated column differs, run ALTER TABLE ... DROP EXPRESSION here and then at the primary, and update its rows there; otherwise, "
            : "")
        + (hasTrigger(table, "~twoshape_")
            ? ""
            : "to copy that table again, drop it here and create it empty, or, ")
        + MoveChecks.NEW_COPY;
  }

  private boolean hasTrigger(String table, String namePrefix) {
    return getSession(primarySite)
        .queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass(?) AND tgname ^@ ?)",
            table,
            namePrefix);
  }

  private List<Candidate> listUnverifiedTables() {
    Map<String, TableState> originals = readStates(primarySite);
    Map<String, TableState> copies = readStates(primarySite.getOther());
    return Sets.intersection(originals.keySet(), copies.keySet()).stream()
        // A new term must start with the table that the last one was comparing.
        .sorted()
        .map(
            name ->
                new Candidate(
                    Objects.requireNonNull(originals.get(name)),
                    Objects.requireNonNull(copies.get(name))))
        .filter(each -> !each.primary().verified() || !each.standby().verified())
        .toList();
  }

  private Map<String, TableState> readStates(Site site) {
    return getSharedSession(site)
        .queryRows(
            "SELECT table_name, current_fingerprint, is_verified FROM twoshape.list_fingerprints()",
            row -> new TableState(row.getString(1), row.getString(2), row.getBoolean(3)))
        .stream()
        .collect(Collectors.toMap(TableState::name, state -> state));
  }
}
