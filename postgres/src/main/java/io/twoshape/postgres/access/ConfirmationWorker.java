package io.twoshape.postgres.access;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Confirms one shard's primary on request, and keeps its connections only between requests. */
final class ConfirmationWorker {
  private static final Logger LOG = LoggerFactory.getLogger(ConfirmationWorker.class);

  /** Longer than the interval between the requests of a node without a leader. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private final Shard shard;
  private final BlockingQueue<Epoch> requests = new LinkedBlockingQueue<>(1);
  private final Semaphore threadPermit = new Semaphore(1);
  private final Map<Site, String> lastFailures = new EnumMap<>(Site.class);

  ConfirmationWorker(Shard shard) {
    this.shard = shard;
  }

  /** Replaces a request that has not started. Call it from one thread. */
  void requestConfirmation(Epoch knownEpoch) {
    // A database that never moves has no fence.
    if (shard.listSites().size() < 2) {
      return;
    }
    requests.clear();
    requests.add(knownEpoch);
    if (threadPermit.tryAcquire()) {
      Thread.startVirtualThread(this::serveRequests);
    }
  }

  private void serveRequests() {
    try (PrimaryConfirmation confirmation = new PrimaryConfirmation(shard)) {
      Epoch knownEpoch;
      while ((knownEpoch = requests.poll(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) != null) {
        for (Site site : shard.listSites()) {
          confirmSite(confirmation, site, knownEpoch);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      threadPermit.release();
    }
  }

  private void confirmSite(PrimaryConfirmation confirmation, Site site, Epoch knownEpoch) {
    try {
      if (confirmation.confirmPrimary(site, knownEpoch, PrimaryConfirmation.Evidence.OTHER_DATABASE)
          == PrimaryConfirmation.Outcome.CONFIRMED) {
        LOG.info("{}", shard.locateMessage(site, "confirmed as the primary"));
      }
      lastFailures.remove(site);
    } catch (DatabaseException e) {
      if (!e.getMessage().equals(lastFailures.put(site, e.getMessage()))) {
        LOG.warn("{}", shard.locateMessage(site, e.getMessage()));
      }
    }
  }
}
