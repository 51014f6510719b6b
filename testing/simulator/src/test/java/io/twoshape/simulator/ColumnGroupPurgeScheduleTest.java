package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.StoredRowChecks;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Purges in which every replica deletes column-group files, so none is delayed by another's
 * rewrite.
 */
class ColumnGroupPurgeScheduleTest extends ScriptedCluster {
  private static final String OLD_ADDRESS = "2 Elm St, Portland, OR 97201";

  @BeforeEach
  void advanceToCutover() {
    cluster.getNodes().forEach(SimNode::allowDrops);
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
  }

  @Test
  void purgeKeepsEveryGenerationAtBothSites() {
    List<String> generations = listGenerations();

    finishPurge();

    assertThat(listGenerations()).isEqualTo(generations);
  }

  @Test
  void purgeIsNotFinishedBeforeTheColumnGroupsAreDeleted() {
    world.schedule(Duration.ofSeconds(5), holdPool(Site.B, EventLoop.Pool.COMPACTION));

    finishPurge();
  }

  @Test
  void purgeIsNotFinishedWhileAViewKeepsAColumnGroup() {
    world.schedule(
        Duration.ofSeconds(5), getTable(getStoreNodes(Site.A).getLast()).openView()::close);

    finishPurge();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 9, 12, 16, 20, 25, 30})
  void purgeSurvivesAPowerLossAtADiskOperation(int operationCount) {
    writeRow(createPut(findKey(0), "address", OLD_ADDRESS));
    Result.Found expectedRow = readRow("v2", findKey(0));
    Runnable releaseSteps = holdPool(Site.B, EventLoop.Pool.BACKGROUND);
    advanceTo(Phase.CONTRACT);
    runMillis(1000);
    List<SimNode> nodes = getStoreNodes(Site.B);
    nodes.forEach(node -> node.getDisk().failAfterOperations(operationCount));
    releaseSteps.run();
    waitUntil(() -> nodes.stream().anyMatch(node -> !node.getProcess().isAlive()));
    nodes.forEach(node -> node.getDisk().cancelFailures());
    nodes.forEach(SimNode::losePower);
    nodes.forEach(cluster::restartNode);

    finishPurge();

    assertThat(readRow("v2", findKey(0))).isEqualTo(expectedRow);
  }

  @Test
  void nodeThatWasDownDuringThePurgeErasesItsLog() {
    writeRow(createPut(findKey(0), "address", OLD_ADDRESS));
    runMillis(1000);
    SimNode node = getStoreNodes(Site.B).getLast();
    node.losePower();
    assertThat(node.getDisk().listFilesContaining(OLD_ADDRESS)).isNotEmpty();
    harness.finishMigrations(1);

    cluster.restartNode(node);
    runMillis(10_000);

    assertThat(node.getDisk().listFilesContaining(OLD_ADDRESS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 25, 30, 35, 40, 45, 50, 60, 70, 80})
  void nodeThatStopsWhileErasingItsLogContinuesAfterItsRestart(int operationCount) {
    writeRow(createPut(findKey(0), "address", OLD_ADDRESS));
    SimNode node = getStoreNodes(Site.B).getLast();
    harness.finishMigrations(1);
    node.getDisk().failAfterOperations(operationCount);
    runMillis(3000);
    node.getDisk().cancelFailures();
    node.losePower();

    cluster.restartNode(node);
    runMillis(10_000);

    assertThat(node.getDisk().listFilesContaining(OLD_ADDRESS)).isEmpty();
  }

  @Test
  void nodeThatMissedThePurgeAndLostItsManifestsErasesItsLog() {
    writeRow(createPut(findKey(0), "address", OLD_ADDRESS));
    runMillis(1000);
    SimNode node = getStoreNodes(Site.B).getLast();
    node.losePower();
    harness.finishMigrations(1);
    node.getDisk().listFiles().stream()
        .filter(name -> name.endsWith(".manifest"))
        .forEach(node.getDisk()::delete);

    cluster.restartNode(node);
    runMillis(10_000);

    assertThat(node.getDisk().listFilesContaining(OLD_ADDRESS)).isEmpty();
  }

  @Test
  void nodeWhoseLogLostTheErasureRecordErasesItsLogAfterARestart() {
    writeRow(createPut(findKey(0), "address", OLD_ADDRESS));
    runMillis(1000);
    SimNode node = getStoreNodes(Site.B).getLast();
    SimDisk backup = node.getDisk().copy();
    harness.finishMigrations(1);
    runMillis(5000);
    node.losePower();
    SimDisk disk = node.getDisk();
    listSegments(disk).forEach(disk::delete);
    listSegments(backup).forEach(name -> disk.restoreFile(name, backup));
    assertThat(disk.listFilesContaining(OLD_ADDRESS)).isNotEmpty();

    cluster.restartNode(node);
    runMillis(10_000);

    assertThat(node.getDisk().listFilesContaining(OLD_ADDRESS)).isEmpty();
  }

  @Test
  void nodeThatWasDownFinishesThePurgeAlthoughItsRowsAlreadyMatch() {
    SimNode node = getStoreNodes(Site.A).getLast();
    node.losePower();
    harness.finishMigrations(1);
    for (VersionedRow row : harness.scanTable("v2")) {
      CompletableFuture<Result> result = new CompletableFuture<>();
      client.write("v2", createDelete(row.key()), result::complete);
      awaitResult(result, Result.Written.class);
    }
    cluster.restartNode(node);
    Runnable releaseSteps = holdPool(Site.A, EventLoop.Pool.BACKGROUND);
    runMillis(3000);
    Optional<String> divergence = StoredRowChecks.findDivergence(cluster, getEpoch());
    releaseSteps.run();
    runMillis(1000);

    assertThat(divergence.orElseThrow()).contains("has not finished the rewrite");
    assertThat(node.getStores().listFiles()).noneMatch(name -> name.contains("companion"));
  }

  private static List<String> listSegments(SimDisk disk) {
    return disk.listFiles().stream().filter(name -> name.startsWith("raft-log-")).toList();
  }

  private void finishPurge() {
    harness.finishMigrations(1);
    StoredRowChecks.requirePurged(cluster, getEpoch(), Shipments.RETIRED_TEXTS.getFirst());
  }

  private List<String> listGenerations() {
    return cluster.getNodes(NodeInfo.Role.STORE).stream()
        .flatMap(node -> node.getStores().listNames().stream())
        .toList();
  }
}
