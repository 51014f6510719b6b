package io.twoshape.postgres.controller;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.usage.UsageSample;
import io.twoshape.postgres.usage.UsageSampler;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Samples which shapes the applications use at the primary, while any table has two. */
final class UsageMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  /** A longer time between two samples of one term starts the quiet period again. */
  private static final Duration SAMPLE_GAP_MAX = Duration.ofSeconds(3);

  /** A new term loses this much of the quiet period at most. */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(3);

  private final BiConsumer<UsageSample, QuietTimes> onSample;
  private final Stopwatch sampleAge = Stopwatch.createStarted();
  private final Stopwatch checkpointAge = Stopwatch.createStarted();
  private UsageSampler sampler = new UsageSampler();
  private @Nullable Site sampledSite;
  private QuietTimes quietTimes = QuietTimes.ZERO;
  private long storedEpoch;

  /** Null until this term has looked for a checkpoint. */
  private @Nullable QuietTimes storedTimes;

  /** {@code onSample} receives the use since the previous sample, and the resulting quiet times. */
  UsageMonitor(ShardTerm term, BiConsumer<UsageSample, QuietTimes> onSample) {
    super(term, Duration.ofSeconds(5));
    this.onSample = onSample;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    Site site = epoch.primarySite();
    if (epoch.tables().stream().noneMatch(Table::hasTwoReadableShapes)
        || !DriverSchema.isCreated(getSession(site))) {
      sampledSite = null;
      publishSample(UsageSample.EMPTY);
      return INTERVAL;
    }
    if (site != sampledSite) {
      sampler = new UsageSampler();
      if (storedTimes == null) {
        UsageCheckpoint.findRecent(getSession(site), epoch.number())
            .ifPresent(this::restoreCheckpoint);
        storedTimes = quietTimes;
      }
      sampledSite = site;
    }
    publishSample(sampler.takeSample(getSession(site), epoch));
    // A use is stored at once, because a later term could not observe it again.
    if (!epoch.sealed()
        && (Objects.requireNonNull(storedTimes).exceeds(quietTimes)
            || epoch.number() != storedEpoch
            || checkpointAge.elapsed().compareTo(CHECKPOINT_INTERVAL) >= 0)) {
      new UsageCheckpoint(quietTimes, sampler.getBaseline())
          .store(getSession(site), term.term(), epoch.number());
      storedTimes = quietTimes;
      storedEpoch = epoch.number();
      checkpointAge.reset().start();
    }
    return INTERVAL;
  }

  private void restoreCheckpoint(UsageCheckpoint checkpoint) {
    sampler = new UsageSampler(checkpoint.baseline());
    quietTimes = checkpoint.quietTimes();
    sampleAge.reset().start();
  }

  private void publishSample(UsageSample sample) {
    Duration gap = sampleAge.elapsed();
    sampleAge.reset().start();
    quietTimes =
        gap.compareTo(SAMPLE_GAP_MAX) > 0
            ? QuietTimes.ZERO
            : quietTimes.addSample(gap.toMillis(), sample.usages());
    onSample.accept(sample, quietTimes);
  }
}
