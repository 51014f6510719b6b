package io.twoshape.simruntime;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;

/** One run of a node or client, from its start to its crash. */
public final class SimProcess {
  private final SimWorld world;
  private final Peer peer;
  private final Site site;
  private final SimEventLoop loop;
  private final SimEndpoint endpoint;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
  private final Set<SimProcess> handshakePeers = new HashSet<>();
  private Runnable onDiskFailure = () -> {};
  private boolean alive = true;
  private boolean paused;
  private long handshakeNanos;
  private long handshakesEndNanos;
  private long messageNanos;
  private long busyEndNanos;

  SimProcess(SimWorld world, Peer peer, Site site, SplittableRandom random) {
    this.world = world;
    this.peer = peer;
    this.site = site;
    loop = new SimEventLoop(world, this, random);
    endpoint = new SimEndpoint(world.getNetwork(), this);
  }

  public int getId() {
    return peer.id();
  }

  public Peer getPeer() {
    return peer;
  }

  public Site getSite() {
    return site;
  }

  public SimEventLoop getLoop() {
    return loop;
  }

  public Network getNetwork() {
    return endpoint;
  }

  /** Sets the backlog that this process's network reports. It delays no message. */
  public void setClientBacklog(Duration backlog) {
    endpoint.setClientBacklogNanos(backlog.toNanos());
  }

  /** Sets how long the first connection with each further process pauses this one. */
  public void setHandshakeDuration(Duration duration) {
    handshakeNanos = duration.toNanos();
  }

  /**
   * Sets the CPU time of sending or receiving one message. Later tasks wait for it, and messages
   * leave one after another.
   */
  public void setMessageCost(Duration cost) {
    messageNanos = cost.toNanos();
  }

  /** Charges one message, and returns the time at which this process has handled it. */
  long chargeMessage() {
    busyEndNanos = getBusyEndNanos() + messageNanos;
    return busyEndNanos;
  }

  /** Returns the time at which the charged messages are handled: now, if they have no cost. */
  long getBusyEndNanos() {
    return Math.max(busyEndNanos, world.nanoTime());
  }

  void runHandshake(SimProcess other) {
    if (handshakePeers.add(other) && handshakeNanos > 0) {
      long endNanos = Math.max(handshakesEndNanos, world.nanoTime()) + handshakeNanos;
      handshakesEndNanos = endNanos;
      pause();
      world.scheduleAt(
          endNanos,
          () -> {
            if (handshakesEndNanos == endNanos) {
              resume();
            }
          });
    }
  }

  SimEndpoint getEndpoint() {
    return endpoint;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Like SIGKILL: no task runs again, and connected peers get a disconnect hint. */
  public void crash() {
    crashSilently();
    world.getNetwork().closeConnections(this);
  }

  /** Stops the process without closing its connections. See {@link SimDisk#losePower}. */
  public void crashSilently() {
    if (alive) {
      world.trace(() -> peer.name() + " crashes");
    }
    alive = false;
    deferredTasks.clear();
  }

  /** Like SIGSTOP: timers, messages and offloaded work wait while the clocks advance. */
  public void pause() {
    world.trace(() -> peer.name() + " pauses");
    paused = true;
  }

  public void resume() {
    world.trace(() -> peer.name() + " resumes");
    paused = false;
    while (!deferredTasks.isEmpty()) {
      scheduleAt(world.nanoTime(), deferredTasks.remove());
    }
  }

  /**
   * Sets what runs after an {@link InjectedDiskException} has crashed the process. Any other
   * exception from a task propagates out of the world's run method.
   */
  public void setOnDiskFailure(Runnable onDiskFailure) {
    this.onDiskFailure = onDiskFailure;
  }

  void scheduleAt(long timeNanos, Runnable task) {
    world.scheduleAt(timeNanos, () -> runTask(task));
  }

  void runTask(Runnable task) {
    if (queuedTasks.isEmpty() && busyEndNanos <= world.nanoTime()) {
      startTask(task);
    } else {
      queuedTasks.add(task);
      if (queuedTasks.size() == 1) {
        world.scheduleAt(busyEndNanos, this::startQueuedTask);
      }
    }
  }

  private void startQueuedTask() {
    startTask(queuedTasks.element());
    queuedTasks.remove();
    if (!queuedTasks.isEmpty()) {
      world.scheduleAt(getBusyEndNanos(), this::startQueuedTask);
    }
  }

  private void startTask(Runnable task) {
    if (!alive) {
      return;
    }
    if (paused) {
      deferredTasks.add(task);
      return;
    }
    try {
      task.run();
    } catch (InjectedDiskException e) {
      world.trace(() -> peer.name() + ": " + e.getMessage());
      crash();
      onDiskFailure.run();
    }
  }
}
