package io.twoshape.simulator.fault;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.simruntime.SimNetwork;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.EpochInvariants;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The only fault of a seed: the link between two nodes breaks, one way or both, or a node's disk
 * hangs.
 */
public final class PermanentFault {
  private final SimCluster cluster;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final boolean diskFault;
  private boolean injected;

  public PermanentFault(SimCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.coverage = coverage;
    random = cluster.getWorld().getRandom().split();
    diskFault = random.nextBoolean();
  }

  public boolean isDiskFault() {
    return diskFault;
  }

  /**
   * Injects the fault just after a random epoch commits, and during the first cutover at the
   * latest.
   */
  public void start(EpochInvariants epochs) {
    boolean awaitsSeal = random.nextBoolean();
    epochs.addCommitListener(
        epoch -> {
          // After a detach, the cutover has no seal.
          boolean cuttingOver = epoch.sealed() || epoch.phase() == Phase.SITE_CUTOVER;
          if (!injected && (cuttingOver || (!awaitsSeal && random.nextInt(3) == 0))) {
            injected = true;
            cluster
                .getWorld()
                .schedule(
                    random.nextBoolean()
                        ? Duration.ZERO
                        : RandomChoices.drawDuration(random, 0.1, 100),
                    diskFault ? this::hangDisk : this::breakLink);
          }
        });
  }

  private void hangDisk() {
    SimNode node = drawNode(random.nextInt(cluster.getSettings().shardCount()));
    coverage.count("fault: one disk hung permanently");
    cluster.getWorld().trace(() -> "fault starts: hung disk at " + node);
    node.hangDisk();
  }

  private void breakLink() {
    int shard = random.nextInt(cluster.getSettings().shardCount());
    List<Integer> ends =
        Stream.generate(() -> drawNode(shard).getId()).distinct().limit(2).toList();
    boolean bothWays = random.nextBoolean();
    coverage.count("fault: one link broken permanently");
    cluster.getWorld().trace(() -> "fault starts: link " + ends + " breaks, bothWays=" + bothWays);
    SimNetwork network = cluster.getWorld().getNetwork();
    network.cutOneWay(ends.getFirst(), ends.getLast());
    if (bothWays) {
      network.cutOneWay(ends.getLast(), ends.getFirst());
    }
  }

  /** Prefers leaders, since most other pairs of nodes never communicate. */
  private SimNode drawNode(int shard) {
    SimNode leader =
        cluster.findLeader(
            RandomChoices.pickOne(
                random,
                List.of(Group.CONTROL, new Group(Site.A, shard), new Group(Site.B, shard))));
    return leader == null || random.nextInt(3) == 0
        ? RandomChoices.pickOne(random, cluster.getNodes())
        : leader;
  }
}
