package io.twoshape.lsm;

import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.List;

/** Stores on a simulated disk, whose background tasks run only when the test lets time pass. */
final class SimulatedNode {
  final SimWorld world;
  final SimDisk disk;
  private final LsmSettings settings;
  SimProcess process;
  LsmStores stores;

  SimulatedNode(long seed, LsmSettings settings) {
    this.settings = settings;
    world = new SimWorld(seed);
    disk = world.createDisk();
    startProcess();
  }

  void restartProcess() {
    process.crash();
    disk.cancelFailures();
    disk.setFull(false);
    startProcess();
  }

  void finishBackgroundTasks() {
    world.runFor(Duration.ofSeconds(10));
  }

  void deleteSpareFiles() {
    stores.deleteSpareFiles();
    finishBackgroundTasks();
  }

  List<String> listRunFiles() {
    return disk.listFiles().stream().filter(name -> name.endsWith(".run")).toList();
  }

  long measureRunFileBytes() {
    return listRunFiles().stream().mapToLong(name -> disk.open(name).size()).sum();
  }

  private void startProcess() {
    process = world.startNode(1, Site.A);
    stores = new LsmStores(disk, process.getLoop(), settings);
  }
}
