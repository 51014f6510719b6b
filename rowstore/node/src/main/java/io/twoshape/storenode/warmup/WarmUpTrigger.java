package io.twoshape.storenode.warmup;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.store.storage.ChunkCompressor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the translators and runs one {@link JitWarmUp} in the background, once its node is ready.
 */
public final class WarmUpTrigger {
  /**
   * Enables the JIT warm-up, which shortens the first cutover and the stall on entering a phase
   * (journal/first-cutover.md). See {@link #selectJvmOptions} for its default.
   */
  private static final String ENABLED_PROPERTY = "twoshape.rehearsal";

  /** Enough for each kind of request to reach the optimizing compiler's thresholds. */
  private static final int STORE_REQUEST_COUNT = 60_000;

  /** A control node needs its classes loaded and linked, but no compiled data path. */
  private static final int CONTROL_REQUEST_COUNT = 100;

  private static final LinkConditions EMULATED_LINK =
      new LinkConditions(10_000, 1_000_000_000, 0, List.of());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A node that joins a running cluster first needs its cores to take back its shards. */
  private static final Duration RESTART_POLL_INTERVAL = Duration.ofSeconds(20);

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpTrigger.class);

  private final Path directory;
  private final int requestCount;
  private final LinkConditions link;

  /** Deletes {@code directory}, which an interrupted JIT warm-up may have left. */
  public WarmUpTrigger(Path directory, NodeInfo.Role role, boolean emulatesLink) {
    this.directory = directory;
    requestCount = role == NodeInfo.Role.STORE ? STORE_REQUEST_COUNT : CONTROL_REQUEST_COUNT;
    link = emulatesLink ? EMULATED_LINK : LinkConditions.NONE;
    FileTrees.deleteTree(directory);
  }

  /**
   * Enables the JIT warm-up if each of the machine's {@code nodeCount} nodes has about a core. With
   * fewer cores, it would slow them all for minutes. A control node's is short, so half a core
   * suffices.
   */
  public static List<String> selectJvmOptions(NodeInfo.Role role, long nodeCount) {
    double nodesPerCoreMax = role == NodeInfo.Role.CONTROL ? 2 : 1.1;
    if (nodeCount > nodesPerCoreMax * Runtime.getRuntime().availableProcessors()) {
      return List.of();
    }
    return Stream.concat(
            WarmUpLogFilter.JVM_OPTIONS.stream(),
            Stream.of(
                "-D" + ENABLED_PROPERTY + "=true",
                // By default, a long compiler queue postpones methods until real load.
                "-XX:Tier4LoadFeedback=1000",
                "-XX:Tier3DelayOn=1000",
                "-XX:TieredCompileTaskTimeout=" + TIMEOUT.toMillis()))
        .toList();
  }

  /**
   * Polls {@code isReady} on the node's {@code loop}, so that start-up and recovery go first.
   * {@code onEnded} runs off the loop.
   *
   * @param cutoverBlocker gets true, on the loop, while a {@code bootstrap} node warms up: all do
   *     so at once, without waiting for idle cores
   */
  public void startWhenReady(
      EventLoop loop,
      boolean bootstrap,
      BooleanSupplier isReady,
      Consumer<Boolean> cutoverBlocker,
      Runnable onEnded) {

    loop.schedule(
        bootstrap ? POLL_INTERVAL : RESTART_POLL_INTERVAL,
        () -> {
          if (isReady.getAsBoolean()) {
            cutoverBlocker.accept(bootstrap);
            Thread.ofPlatform()
                .name("warm-up")
                .daemon()
                .start(
                    () -> {
                      warmUpNode(bootstrap);
                      loop.execute(() -> cutoverBlocker.accept(false));
                      onEnded.run();
                    });
          } else {
            startWhenReady(loop, bootstrap, isReady, cutoverBlocker, onEnded);
          }
        });
  }

  private void warmUpNode(boolean bootstrap) {
    try {
      // Cheap enough for every node. Otherwise expand waits while all nodes load the translators.
      new WarmUpTable().preloadPlan();
      ChunkCompressor.preloadLibrary();
      if (Boolean.getBoolean(ENABLED_PROPERTY)) {
        runWarmUp(bootstrap);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      LOG.warn("the warm-up failed, so the first cutover may pause writes for longer", e);
    }
  }

  private void runWarmUp(boolean bootstrap) throws InterruptedException {
    if (!bootstrap) {
      // A restarted node serves requests, and a JIT warm-up on saturated cores would delay them.
      IdleCoreGate.createForMachine().awaitIdleCores();
    }
    LOG.info("rehearsing a migration on temporary stores with generated rows");
    var _ = JitWarmUp.runMigration(directory, requestCount, link, TIMEOUT);
    LOG.info("the JIT warm-up has ended");
  }
}
