package io.twoshape.postgres.term;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the result of an expensive inspection for a gate. Status accepts the last result until its
 * inputs change. A waiting command accepts only a recent one that began after its request.
 *
 * @param <T> an immutable result
 */
public abstract class Inspector<T> extends Reconciler {
  private static final Duration AGE_MAX = Duration.ofSeconds(10);

  private record Observation<T>(T result, long epoch, long requestId, long expiryNanos) {}

  private final GateRequest.Kind requestKind;
  private volatile @Nullable Observation<T> observation;
  private long lastRequestId;

  protected Inspector(ShardTerm term, Duration statementTimeout, GateRequest.Kind requestKind) {
    super(term, statementTimeout);
    this.requestKind = requestKind;
  }

  /** Returns empty unless the last result is valid for {@code orders}. */
  public final Optional<T> findResult(Orders orders) {
    return Optional.ofNullable(observation)
        .filter(last -> last.epoch() == orders.epoch().number())
        .filter(last -> !isRequested(orders) || last.requestId() == orders.gateRequest().id())
        .filter(last -> System.nanoTime() - last.expiryNanos() < 0)
        .map(Observation::result);
  }

  /** Returns the id of the last request for this inspection. Call it from one thread. */
  public final long trackRequest(Orders orders) {
    lastRequestId = isRequested(orders) ? orders.gateRequest().id() : lastRequestId;
    return lastRequestId;
  }

  /** Returns empty if no gate can need a result now. */
  protected abstract Optional<T> inspectDatabases(Orders orders) throws InterruptedException;

  /** Returns the delay before the next inspection, if no input changes. */
  protected abstract Duration computeDelay(T result, boolean requested);

  @Override
  protected final Duration runStep(Orders orders) throws InterruptedException {
    long expiryNanos = System.nanoTime() + AGE_MAX.toNanos();
    Observation<T> last = observation;
    // The last result expires if this inspection keeps failing.
    if (last != null && last.expiryNanos() - expiryNanos > 0) {
      observation = new Observation<>(last.result(), last.epoch(), last.requestId(), expiryNanos);
    }
    Optional<T> result = inspectDatabases(orders);
    if (result.isEmpty()) {
      observation = null;
      return IDLE_DELAY;
    }
    Duration delay = computeDelay(result.get(), isRequested(orders));
    observation =
        new Observation<>(
            result.get(),
            orders.epoch().number(),
            orders.gateRequest().id(),
            expiryNanos + (isRequested(orders) ? 0 : delay.toNanos()));
    term.onChange().run();
    return delay;
  }

  @Override
  final boolean isAwaited(Orders orders) {
    return isRequested(orders) && findResult(orders).isEmpty();
  }

  private boolean isRequested(Orders orders) {
    return orders.gateRequest().kind() == requestKind;
  }
}
