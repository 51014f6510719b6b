package io.twoshape.store.storage;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Detects a hang of the directories beside the log, which may be on devices of their own. */
public final class HungDiskMonitor {
  /** Ticks are counted, so that a pause of the process is not taken for a hang. */
  public static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  private static final int TIMEOUT_TICKS = 3;

  private final EventLoop loop;
  private final List<Runnable> probes;
  private final Consumer<Boolean> onHangChanged;
  private int probeIndex;
  private int pendingTicks;

  /** Each of {@code probes} blocks until one device has completed a write. */
  public HungDiskMonitor(EventLoop loop, List<Runnable> probes, Consumer<Boolean> onHangChanged) {
    this.loop = loop;
    this.probes = probes;
    this.onHangChanged = onHangChanged;
  }

  public void onTick() {
    if (pendingTicks == 0) {
      startProbe();
    } else if (pendingTicks == TIMEOUT_TICKS) {
      onHangChanged.accept(true);
    }
    pendingTicks++;
  }

  private void startProbe() {
    Runnable probe = probes.get(probeIndex);
    probeIndex = (probeIndex + 1) % probes.size();
    loop.offload(
        EventLoop.Pool.DISK_PROBE,
        () -> {
          probe.run();
          return probe;
        },
        _ -> {
          pendingTicks = 0;
          onHangChanged.accept(false);
        });
  }
}
