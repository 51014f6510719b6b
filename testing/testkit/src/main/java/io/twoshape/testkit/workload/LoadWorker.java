package io.twoshape.testkit.workload;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.scenario.LoadProfile;
import io.twoshape.testkit.scenario.PostgresSetup;
import io.twoshape.testkit.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives the app servers of one event loop from a single timer. It is used on that loop only. */
final class LoadWorker {
  private static final long TICK_MICROS_MAX = 20_000;
  private static final int REQUESTS_PER_TICK_MAX = 128;

  private record Waiter(BooleanSupplier condition, Runnable onReached) {}

  private final ClientLoops loops;
  private final int loopIndex;
  private final Scenario.Clients clients;
  private final LoadProfile profile;
  private final KeySpace keys;
  private final double transactionShare;
  private final long startMicros;
  private final RandomGenerator random;
  private final KeyChooser keyChooser;
  private final MutationGenerator mutations;
  private final ArrivalSchedule arrivals;
  private final RequestRecorder recorder;
  private final WriteResolver resolver = new WriteResolver();
  private final List<AppServer> activeServers = new ArrayList<>();
  private final List<AppServer> stragglers = new ArrayList<>();
  private final List<AppServer> closingServers = new ArrayList<>();
  private VersionMix versions = VersionMix.ALL_OLD;
  private double rateFactor;
  private int activeClientCount;
  private int replacementCount;
  private long tickMicros;
  private long stopMicros = Long.MAX_VALUE;
  private @Nullable Waiter waiter;
  private volatile long backlogMicros;

  LoadWorker(
      ClientLoops loops, int loopIndex, Workload workload, long originMicros, long startMicros) {
    this.loops = loops;
    this.loopIndex = loopIndex;
    this.startMicros = startMicros;
    clients = workload.scenario().clients();
    profile = workload.scenario().load();
    keys = workload.keys();
    PostgresSetup postgres = workload.scenario().postgres();
    transactionShare = postgres == null ? 0 : postgres.transactionShare();
    activeClientCount = clients.count();
    rateFactor = workload.scenario().getInitialRateFactor();
    random =
        new SplittableRandom(
            new SplittableRandom(~workload.seed()).nextLong()
                + (long) loopIndex * workload.share().count()
                + workload.share().index());
    keyChooser = new KeyChooser(profile, workload.keys(), workload.shardCount(), random);
    mutations =
        new MutationGenerator(profile, workload.keys(), keyChooser, workload.rows(), random);
    recorder = new RequestRecorder(workload, originMicros, resolver);
    arrivals = new ArrivalSchedule(random, this::computeRatePerSecond);
  }

  EventLoop getLoop() {
    return loops.getLoop(loopIndex);
  }

  /** Returns how long the next request is overdue. Any thread may call it. */
  long getBacklogMicros() {
    return backlogMicros;
  }

  LoadMeasurements getMeasurements() {
    return recorder.getMeasurements();
  }

  void startLoad(List<Integer> clientIndexes) {
    clientIndexes.forEach(index -> activeServers.add(connectServer(index, "app-" + index)));
    onTick();
  }

  /** Sends what is due by now, and runs {@code onDrained} when every request has ended. */
  void stopLoad(Runnable onDrained) {
    stopMicros = RunClock.readMicros() - startMicros;
    wakeStragglers();
    waiter =
        new Waiter(
            () ->
                arrivals.getNextMicros() > stopMicros
                    && Stream.concat(activeServers.stream(), closingServers.stream())
                        .allMatch(AppServer::isIdle),
            onDrained);
  }

  /** Runs {@code onResolved} when every write that timed out is in the history. */
  void resolveWrites(Runnable onResolved) {
    if (resolver.isIdle()) {
      onResolved.run();
      return;
    }
    WorkloadClient client =
        loops.connectClient(loopIndex, "bench-resolver", null, ClientLoops.TOOL_TIMEOUT);
    resolver.resolveWrites(client);
    waiter = new Waiter(resolver::isIdle, onResolved);
  }

  void applyAction(Action.ClientAction action, Runnable onApplied) {
    BooleanSupplier applied = () -> true;
    switch (action) {
      case Action.RollOut rollOut ->
          versions = versions.startRollOut(rollOut, RunClock.readMicros());
      case Action.SetRate rate -> rateFactor = rate.factor();
      case Action.ReplaceClients replace -> replaceServers(replace.share());
      case Action.FreezeStragglers freeze -> {
        freezeStragglers(clients.countShare(freeze.share()));
        applied = () -> stragglers.stream().noneMatch(AppServer::isFreezePending);
      }
      case Action.WakeStragglers _ -> wakeStragglers();
    }
    waiter = new Waiter(applied, onApplied);
  }

  private void onTick() {
    tickMicros = RunClock.readMicros();
    arrivals.takeDueArrivals(
        Math.min(tickMicros - startMicros, stopMicros), REQUESTS_PER_TICK_MAX, this::sendRequest);
    if (waiter != null && waiter.condition().getAsBoolean()) {
      waiter.onReached().run();
      waiter = null;
    }
    long delayMicros =
        arrivals.getNextMicros() > stopMicros
            ? TICK_MICROS_MAX
            : startMicros + arrivals.getNextMicros() - RunClock.readMicros();
    backlogMicros = -delayMicros;
    getLoop()
        .schedule(
            Duration.ofNanos(1000 * Math.clamp(delayMicros, 0, TICK_MICROS_MAX)), this::onTick);
  }

  // The load of frozen servers moves to the others, as a load balancer would move it.
  private double computeRatePerSecond(long elapsedMicros) {
    return profile.getRequestsPerSecond()
        * rateFactor
        * profile.burst().computeFactor(elapsedMicros)
        * activeServers.size()
        / Math.max(1, activeClientCount);
  }

  private void sendRequest(long elapsedMicros) {
    long intendedMicros = startMicros + elapsedMicros;
    AppServer server = activeServers.get(random.nextInt(activeServers.size()));
    boolean newShape = versions.isNewVersion(server.getIndex(), clients.count(), tickMicros);
    double draw = random.nextDouble() * profile.getRequestsPerSecond();
    if (draw < transactionShare * profile.writesPerSecond()) {
      server.sendWrite(
          mutations.generateTransactionalMutation(newShape, elapsedMicros),
          keys.allocateEventKey(),
          newShape,
          intendedMicros);
    } else if (draw < profile.writesPerSecond()) {
      server.sendWrite(
          mutations.generateMutation(newShape, server.takeLastRead(newShape), elapsedMicros),
          null,
          newShape,
          intendedMicros);
    } else {
      server.sendRead(keyChooser.chooseKey(elapsedMicros), newShape, intendedMicros);
    }
  }

  // Stragglers have the highest indexes, which a roll-out reaches last.
  private void freezeStragglers(int stragglerCount) {
    activeClientCount = clients.count() - stragglerCount;
    activeServers.stream()
        .filter(server -> server.getIndex() >= activeClientCount)
        .forEach(stragglers::add);
    activeServers.removeAll(stragglers);
    stragglers.forEach(
        server ->
            server.freezeWithWrite(
                mutations.generateAddressPatch(false, arrivals.getNextMicros())));
  }

  private void wakeStragglers() {
    activeClientCount = clients.count();
    stragglers.forEach(AppServer::wakeUp);
    activeServers.addAll(stragglers);
    stragglers.clear();
  }

  private void replaceServers(double share) {
    closingServers.removeIf(AppServer::isIdle);
    for (int i = 0; i < activeServers.size(); i++) {
      AppServer server = activeServers.get(i);
      if (random.nextDouble() < share) {
        server.closeWhenIdle();
        closingServers.add(server);
        activeServers.set(
            i,
            connectServer(
                server.getIndex(), "app-" + server.getIndex() + "-" + ++replacementCount));
      }
    }
  }

  private AppServer connectServer(int index, String name) {
    return new AppServer(
        index,
        getLoop(),
        loops.connectClient(loopIndex, name, clients.getSite(index), clients.timeout()),
        recorder);
  }
}
