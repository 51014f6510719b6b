package io.twoshape.testkit.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.server.Posix;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.measure.ProcessTrees;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.scenario.Action;
import io.twoshape.testkit.task.ExitGuard;
import io.twoshape.testkit.task.TaskGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Stops each process, with its children, in random bursts that are independent of the others'. It
 * emulates hosts that withhold their virtual machines' cores.
 */
public final class StallInjector implements AutoCloseable {
  private final Map<String, Supplier<Optional<ProcessHandle>>> processesByName;
  private final ObjLongConsumer<String> onBurstEnded;
  private final SplittableRandom random;
  private @Nullable ExitGuard activeStalls;

  /** {@code onBurstEnded} gets the name of the process, and the {@link RunClock} start time. */
  StallInjector(
      Map<String, Supplier<Optional<ProcessHandle>>> processesByName,
      ObjLongConsumer<String> onBurstEnded,
      long seed) {
    this.processesByName = new TreeMap<>(processesByName);
    this.onBurstEnded = onBurstEnded;
    random = new SplittableRandom(seed);
  }

  /** Returns an injector for the nodes and the other processes of {@code database}. */
  public static StallInjector createFor(BenchDatabase database, RunRecorder recorder, long seed) {
    Map<String, Supplier<Optional<ProcessHandle>>> processes = new TreeMap<>();
    database
        .listProcesses()
        .forEach(process -> processes.put(process.getName(), process::findProcess));
    LocalCluster cluster = database.getCluster();
    for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
      processes.put("node-" + node.id(), () -> cluster.findProcess(node.id()));
    }
    return new StallInjector(
        processes,
        (name, startMicros) ->
            recorder.addStall(new RunLog.StallRecord(name, recorder.measureInterval(startMicros))),
        seed);
  }

  /** Replaces the current stalls with {@code stall}, which continues in the background. */
  public void setStalls(Action.Stall stall) {
    close();
    if (stall.share() == 0) {
      return;
    }
    CountDownLatch ended = new CountDownLatch(1);
    // The clients' virtual threads must neither delay a signal nor wait for one.
    TaskGroup tasks = new TaskGroup(Thread.ofPlatform().name("stall-", 0).daemon());
    activeStalls =
        new ExitGuard(
            () -> {
              ended.countDown();
              tasks.close();
            });
    processesByName.forEach(
        (name, finder) -> {
          RandomGenerator processRandom = random.split();
          tasks.startTask(
              () -> {
                while (!Uninterruptibles.awaitUninterruptibly(
                    ended, stall.drawGap(processRandom))) {
                  Duration burst = stall.drawBurst(processRandom);
                  finder.get().ifPresent(process -> stallProcess(name, process, burst, ended));
                }
              });
        });
  }

  /** Returns when every process runs again. */
  @Override
  public void close() {
    if (activeStalls != null) {
      activeStalls.close();
    }
  }

  private void stallProcess(
      String name, ProcessHandle process, Duration burst, CountDownLatch ended) {
    long startMicros = RunClock.readMicros();
    List<ProcessHandle> stopped = new ArrayList<>(List.of(process));
    try {
      // A stopped parent reaps no child, so the children's ids cannot be reused meanwhile.
      Posix.sendSignal(process, Posix.SIGSTOP);
      for (ProcessHandle child : ProcessTrees.listChildren(process)) {
        stopped.add(child);
        Posix.sendSignal(child, Posix.SIGSTOP);
      }
      var _ = Uninterruptibles.awaitUninterruptibly(ended, burst);
    } finally {
      stopped.reversed().forEach(member -> Posix.sendSignal(member, Posix.SIGCONT));
    }
    onBurstEnded.accept(name, startMicros);
  }
}
