package io.twoshape.simruntime;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A process's event loop. Tasks take no simulated time; offloaded work takes a random time. */
public final class SimEventLoop implements EventLoop {
  private static final long WALL_CLOCK_START_MILLIS = 1_800_000_000_000L;

  private final SimWorld world;
  private final SimProcess process;
  private final SplittableRandom random;
  private final Map<Pool, Duration> offloadDelays = new EnumMap<>(Pool.class);
  private final Map<Pool, Duration> offloadLatencies = new EnumMap<>(Pool.class);
  private final Map<Pool, List<Runnable>> heldWork = new EnumMap<>(Pool.class);
  private long wallClockOffsetMillis = WALL_CLOCK_START_MILLIS;

  private static final class ScheduledTask implements Timer, Runnable {
    private @Nullable Runnable task;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }
  }

  SimEventLoop(SimWorld world, SimProcess process, SplittableRandom random) {
    this.world = world;
    this.process = process;
    this.random = random;
  }

  /** Sets the longest time from {@link #offload} to its result. The default is 1 ms. */
  public void setOffloadLatency(Pool pool, Duration latencyMax) {
    offloadLatencies.put(pool, latencyMax);
  }

  /** Adds {@code delay} to the random latency of all later work in {@code pool}. */
  public void setOffloadDelay(Pool pool, Duration delay) {
    offloadDelays.put(pool, delay);
  }

  /** Keeps work that is offloaded to {@code pool} from starting until {@link #releasePool}. */
  public void holdPool(Pool pool) {
    heldWork.putIfAbsent(pool, new ArrayList<>());
  }

  public void releasePool(Pool pool) {
    List<Runnable> submissions = heldWork.remove(pool);
    if (submissions != null) {
      submissions.forEach(Runnable::run);
    }
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void jumpWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  @Override
  public long nanoTime() {
    return world.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return wallClockOffsetMillis + world.nanoTime() / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    process.scheduleAt(world.nanoTime(), task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    ScheduledTask timer = new ScheduledTask(task);
    process.scheduleAt(process.getBusyEndNanos() + Math.max(0, delay.toNanos()), timer);
    return timer;
  }

  @Override
  public <T> void offload(Pool pool, Callable<T> work, Consumer<T> onResult) {
    List<Runnable> submissions = heldWork.get(pool);
    if (submissions != null) {
      submissions.add(() -> offload(pool, work, onResult));
      return;
    }
    // Two events, so that other tasks and crashes can come between the work and its result.
    scheduleOffloadStep(
        pool,
        () -> {
          T result = callWork(work);
          scheduleOffloadStep(pool, () -> onResult.accept(result));
        });
  }

  private void scheduleOffloadStep(Pool pool, Runnable step) {
    long latencyMaxNanos = offloadLatencies.getOrDefault(pool, Duration.ofMillis(1)).toNanos();
    long delayNanos = offloadDelays.getOrDefault(pool, Duration.ZERO).toNanos();
    process.scheduleAt(
        world.nanoTime() + delayNanos / 2 + random.nextLong(latencyMaxNanos / 2 + 1), step);
  }

  private static <T> T callWork(Callable<T> work) {
    try {
      return work.call();
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException("offloaded work failed", e);
    }
  }
}
