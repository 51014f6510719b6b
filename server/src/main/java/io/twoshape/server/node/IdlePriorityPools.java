package io.twoshape.server.node;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.server.Posix;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/**
 * Runs a store node's migration work on threads that any other thread preempts at once.
 *
 * <p>It lowers request latency during a migration by a third to a half. It is off by default,
 * because such a thread starves behind a saturated one and then delays each of the JVM's
 * safepoints. Turn it on where at least half of the cores are idle. See journal/migration-speed.md.
 */
final class IdlePriorityPools {
  private static final String ENABLING_PROPERTY = "twoshape.idlePriority";

  private IdlePriorityPools() {}

  /** Returns the pools that replace the event loop's own; none unless they are enabled. */
  static Map<EventLoop.Pool, Executor> createPools(NodeInfo.Role role) {
    if (role != NodeInfo.Role.STORE || !Boolean.getBoolean(ENABLING_PROPERTY)) {
      return Map.of();
    }
    return Map.of(
        EventLoop.Pool.BACKGROUND, createPool("node-background-"),
        EventLoop.Pool.SITE_COPY, createPool("node-copy-"));
  }

  private static Executor createPool(String namePrefix) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 1).daemon().factory();
    return Executors.newFixedThreadPool(
        Math.min(8, Runtime.getRuntime().availableProcessors()),
        worker ->
            factory.newThread(
                () -> {
                  Posix.setIdleSchedulingPolicy();
                  worker.run();
                }));
  }
}
