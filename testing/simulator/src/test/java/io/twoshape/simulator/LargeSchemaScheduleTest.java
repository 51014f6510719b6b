package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeSchemaScheduleTest {
  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);

  @Test
  void storeNodesReceiveLessThanOneSchemaDuringACutover() {
    String columns =
        IntStream.range(0, 250)
            .mapToObj(
                index ->
                    "{name: c%d_%x, type: text}".formatted(index, world.getRandom().nextLong()))
            .collect(Collectors.joining(", "));
    for (int index = 0; index < 8; index++) {
      harness.runCommand(
          new Command.CreateTables(
              "schema.yaml",
              "{table: t%d, shape: v1, key: {name: id, type: text}, columns: [%s]}"
                  .formatted(index, columns)));
    }
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(Phase.READ_FLIP, true));
    Epoch readFlip = getEpoch();
    List<Integer> storeIds =
        harness.cluster.getNodes(NodeInfo.Role.STORE).stream().map(SimNode::getId).toList();
    AtomicLong receivedBytes = new AtomicLong();
    world
        .getNetwork()
        .observe(
            message -> {
              if (getEpoch().number() > readFlip.number() && storeIds.contains(message.to())) {
                receivedBytes.addAndGet(message.bytes().length);
              }
            });

    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));

    assertThat(receivedBytes.get())
        .isPositive()
        .isLessThan(Codecs.derive(Epoch.class).encode(readFlip).length);
    assertThat(
            harness
                .cluster
                .findLeader(new Group(Site.B, 0))
                .findReplica(0)
                .state()
                .getCommittedEpoch())
        .isEqualTo(getEpoch());
  }

  private Epoch getEpoch() {
    return harness.epochs.getLatest();
  }
}
