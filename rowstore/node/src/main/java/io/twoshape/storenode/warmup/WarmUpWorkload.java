package io.twoshape.storenode.warmup;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Random reads and writes, in bursts, in the shapes that the phase allows. Use it on the warm-up's
 * loop.
 */
final class WarmUpWorkload {
  private static final int BURST_REQUEST_COUNT_MAX = 200;

  /** The idle time between bursts leaves a share of the core to the node. */
  private static final Duration BURST_DELAY = Duration.ofMillis(1);

  private static final int WRITE_PERCENT = 50;
  private static final int CLIENTS_PER_STEP = 2;

  /** A large reply takes the same buffer paths as the burst of replies after a cutover. */
  private static final int SCAN_ROW_COUNT = 1000;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final IntFunction<RequestRouter> routerFactory;
  private final List<RequestRouter> routers = new ArrayList<>();
  private final WarmUpTable table;
  private int outstandingCount;
  private int keyCount;
  private int unservedCount;
  private int stepRequestCount;
  private long lastSealNumber;

  WarmUpWorkload(EventLoop loop, IntFunction<RequestRouter> routerFactory, WarmUpTable table) {
    this.loop = loop;
    this.random = loop.getRandom();
    this.routerFactory = routerFactory;
    this.table = table;
    loop.scheduleRepeating(BURST_DELAY, this::sendBurstIfSealed);
  }

  /** Sends bursts until {@code requestCount} more requests have ended without a refusal. */
  void startRequests(int requestCount) {
    // The compiler must see a client's first request after it has begun to profile that code.
    for (int index = 0; index < CLIENTS_PER_STEP; index++) {
      routers.add(routerFactory.apply(routers.size()));
    }
    stepRequestCount = requestCount;
    unservedCount = requestCount;
    sendBurst();
  }

  boolean isIdle() {
    return unservedCount <= 0 && outstandingCount == 0;
  }

  private void sendBurst() {
    if (outstandingCount == 0 && unservedCount > 0) {
      sendRequests(1 + random.nextInt(Math.min(unservedCount, BURST_REQUEST_COUNT_MAX)));
    }
  }

  /** Makes the nodes hold enough requests for the optimizing compiler to reach that code. */
  private void sendBurstIfSealed() {
    for (RequestRouter router : routers) {
      if (router.getEpoch().sealed() && router.getEpoch().number() > lastSealNumber) {
        lastSealNumber = router.getEpoch().number();
        sendRequests(stepRequestCount);
      }
    }
  }

  private void sendRequests(int requestCount) {
    outstandingCount += requestCount;
    for (int index = 0; index < requestCount; index++) {
      sendRequest(routers.get(random.nextInt(routers.size())));
    }
  }

  private void sendRequest(RequestRouter router) {
    String shape = selectShape(router.getEpoch().phase());
    if (random.nextInt(100) < WRITE_PERCENT) {
      router.write(
          WarmUpTable.NAME,
          shape,
          List.of(generateMutation(shape)),
          CallOptions.DEFAULT,
          this::onOutcome);
    } else if (random.nextInt(BURST_REQUEST_COUNT_MAX) == 0) {
      router.scan(
          WarmUpTable.NAME,
          null,
          0,
          new Operation.Scan("", SCAN_ROW_COUNT, false),
          CallOptions.DEFAULT,
          this::onOutcome);
    } else {
      router.read(WarmUpTable.NAME, shape, selectKey(), CallOptions.DEFAULT, this::onOutcome);
    }
  }

  private String selectShape(Phase phase) {
    boolean useTarget =
        phase == Phase.CONTRACT || (phase.compareTo(Phase.DUAL_SHAPE) >= 0 && random.nextBoolean());
    return useTarget ? WarmUpTable.TARGET_SHAPE : WarmUpTable.SOURCE_SHAPE;
  }

  private Mutation generateMutation(String shape) {
    return switch (random.nextInt(16)) {
      case 0 -> new Mutation(Mutation.Kind.DELETE, selectKey(), Row.EMPTY, Mutation.ANY_VERSION);
      case 1 ->
          new Mutation(
              Mutation.Kind.PATCH, selectKey(), table.generatePatch(shape, random), Long.MAX_VALUE);
      case 2, 3 ->
          new Mutation(
              Mutation.Kind.PUT,
              selectKey(),
              table.generateRow(shape, random),
              Mutation.ANY_VERSION);
      case 4, 5, 6, 7, 8, 9 ->
          new Mutation(
              Mutation.Kind.PATCH,
              selectKey(),
              table.generatePatch(shape, random),
              Mutation.ANY_VERSION);
      default ->
          new Mutation(
              Mutation.Kind.PUT,
              formatKey(keyCount++),
              table.generateRow(shape, random),
              Mutation.ABSENT);
    };
  }

  private String selectKey() {
    return formatKey(random.nextInt(keyCount + 1));
  }

  private static String formatKey(int index) {
    return "rehearsal-" + index;
  }

  private void onOutcome(CallOutcome outcome) {
    if (!(outcome.result() instanceof Result.Refused)) {
      unservedCount--;
    }
    if (--outstandingCount == 0 && unservedCount > 0) {
      loop.schedule(BURST_DELAY, this::sendBurst);
    }
  }
}
