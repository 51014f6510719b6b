package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.usage.UsageSample;
import io.twoshape.postgres.usage.UsageSampler;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Samples which shapes the applications use at the primary, while any table has two. */
public final class UsageMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final Consumer<UsageSample> onSample;
  private UsageSampler sampler = new UsageSampler();
  private @Nullable Site sampledSite;

  /** {@code onSample} receives the use since the previous sample, on this monitor's thread. */
  public UsageMonitor(ShardTerm term, Consumer<UsageSample> onSample) {
    super(term, Duration.ofSeconds(2));
    this.onSample = onSample;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Site site = orders.epoch().primarySite();
    if (orders.epoch().tables().stream().noneMatch(Table::hasTwoReadableShapes)
        || !DriverSchema.isCreated(getSession(site))) {
      closeSessions();
      sampledSite = null;
      onSample.accept(UsageSample.EMPTY);
      return INTERVAL;
    }
    if (site != sampledSite) {
      sampler = new UsageSampler();
      sampledSite = site;
    }
    onSample.accept(sampler.takeSample(getSession(site), orders.epoch()));
    return INTERVAL;
  }
}
