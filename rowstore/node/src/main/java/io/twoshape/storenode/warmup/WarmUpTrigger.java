package io.twoshape.storenode.warmup;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.node.NodeService;
import io.twoshape.store.storage.ChunkCompressor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  /** A restarted node without a JIT warm-up first needs its cores to take back its shards. */
  private static final Duration PRELOAD_DELAY = Duration.ofSeconds(20);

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
   * Waits on the node's {@code loop} until {@code service} is ready, so that start-up and recovery
   * go first. {@code onEnded} runs off the loop.
   *
   * <p>All {@code bootstrap} nodes warm up at once, and a cutover waits for them. A restarted node
   * leaves its shards with their leaders instead.
   */
  public void startWhenReady(
      EventLoop loop, boolean bootstrap, NodeService service, Runnable onEnded) {
    loop.execute(
        () -> service.setLeadershipDeferred(!bootstrap && Boolean.getBoolean(ENABLED_PROPERTY)));
    pollReadiness(loop, bootstrap, service, onEnded);
  }

  private void pollReadiness(
      EventLoop loop, boolean bootstrap, NodeService service, Runnable onEnded) {
    loop.schedule(
        bootstrap || Boolean.getBoolean(ENABLED_PROPERTY) ? POLL_INTERVAL : PRELOAD_DELAY,
        () -> {
          if (service.findUnreadyReason().isEmpty()) {
            service.setWarmingUp(bootstrap);
            Thread.ofPlatform()
                .name("warm-up")
                .daemon()
                .start(
                    () -> {
                      warmUpNode(
                          bootstrap,
                          deferred -> loop.execute(() -> service.setLeadershipDeferred(deferred)));
                      loop.execute(() -> service.setWarmingUp(false));
                      onEnded.run();
                    });
          } else {
            pollReadiness(loop, bootstrap, service, onEnded);
          }
        });
  }

  private void warmUpNode(boolean bootstrap, Consumer<Boolean> setLeadershipDeferred) {
    try {
      // Cheap enough for every node. Otherwise expand waits while all nodes load the translators.
      new WarmUpTable().preloadPlan();
      ChunkCompressor.preloadLibrary();
      if (Boolean.getBoolean(ENABLED_PROPERTY)) {
        if (!bootstrap) {
          awaitSpareCapacity(IdleCoreGate.createForMachine(), setLeadershipDeferred);
        }
        LOG.info("rehearsing a migration on temporary stores with generated rows");
        var _ = JitWarmUp.runMigration(directory, requestCount, link, TIMEOUT);
        LOG.info("the JIT warm-up has ended");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      LOG.warn("the warm-up failed, so the first cutover may pause writes for longer", e);
    } finally {
      setLeadershipDeferred.accept(false);
    }
  }

  /**
   * A JIT warm-up on saturated cores would delay requests, so a busy node serves its shards first.
   */
  static void awaitSpareCapacity(IdleCoreGate gate, Consumer<Boolean> setLeadershipDeferred)
      throws InterruptedException {
    if (!gate.tryAwaitOneIdleCore()) {
      setLeadershipDeferred.accept(false);
      gate.awaitIdleCores();
      setLeadershipDeferred.accept(true);
    }
  }
}
