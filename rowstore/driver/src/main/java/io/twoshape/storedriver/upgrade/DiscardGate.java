package io.twoshape.storedriver.upgrade;

import io.twoshape.core.driver.Gate;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a discard until every row has been read in the old shape. Where an earlier release
 * lost a plan, a row may be unreadable, and the discard would give it an outdated value.
 */
public final class DiscardGate {
  /** A later command must not be refused for a row that has been corrected since. */
  private static final Duration FAULT_AGE_MAX = Duration.ofSeconds(2);

  private record Result(Table table, Optional<String> fault, long endNanos) {}

  private final EventLoop loop;
  private final Function<Table, CompletableFuture<Optional<String>>> startScan;
  private boolean scanning;
  private @Nullable Result result;

  /** {@code startScan} reads a table off the loop, and yields why it cannot be discarded. */
  public DiscardGate(
      EventLoop loop, Function<Table, CompletableFuture<Optional<String>>> startScan) {
    this.loop = loop;
    this.startScan = startScan;
  }

  public Gate createGate(Table table) {
    boolean open = isReadable(table);
    return new Gate(
        "old-shape",
        open,
        (open ? "every row is readable in shape " : "the command first reads every row in shape ")
            + table.shape().name());
  }

  /** Scans {@code table}, whose new shape no shard may accept writes in. Reports a fault once. */
  public Optional<String> pollFault(Table table) {
    if (scanning || isReadable(table)) {
      return Optional.empty();
    }
    Result last = result;
    result = null;
    if (last != null
        && last.table().equals(table)
        && !loop.hasElapsed(FAULT_AGE_MAX, last.endNanos())) {
      return last.fault();
    }
    scanning = true;
    var _ =
        startScan
            .apply(table)
            .thenAcceptAsync(
                fault -> {
                  scanning = false;
                  result = new Result(table, fault, loop.nanoTime());
                },
                loop::execute);
    return Optional.empty();
  }

  private boolean isReadable(Table table) {
    return result != null && result.table().equals(table) && result.fault().isEmpty();
  }
}
