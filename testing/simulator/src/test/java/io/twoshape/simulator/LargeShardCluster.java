package io.twoshape.simulator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Mutation;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A fixture whose shard 0 takes hundreds of chunks to copy. */
abstract class LargeShardCluster extends ScriptedCluster {
  static final int FILE_TRANSFER_PROTOCOL_ID = 3;
  static final int POLL_BYTES_MAX = 20;
  static final int VALUE_BYTES = 600;
  static final List<String> KEYS = listKeys(0, "large", 10_000, 600);
  static final long SHARD_BYTES = (long) KEYS.size() * VALUE_BYTES;

  private int changedKeyCount;

  @BeforeEach
  void loadLargeRows() {
    KEYS.forEach(key -> writeRow(createRandomPut(world, key)));
  }

  void pauseNode(SimNode node) {
    node.getProcess().pause();
    changeRowsAndRun(600);
    node.getProcess().resume();
  }

  void restartNode(SimNode node) {
    node.findReplica(0).group().requestCheckpoint();
    runMillis(50);
    node.losePower();
    changeRowsAndRun(600);
    cluster.restartNode(node);
  }

  /** Changes and deletes rows on both sides of the copy's cursor. */
  void changeRowsAndRun(long millis) {
    // The load evicts the session of an idle client.
    AppClient writer = harness.startClient(Site.A);
    for (int index = changedKeyCount; index < KEYS.size(); index += 100) {
      awaitResult(
          startWrite(writer, createRandomPut(world, KEYS.get(index))), Result.Written.class);
      awaitResult(startWrite(writer, createDelete(KEYS.get(index + 1))), Result.Written.class);
    }
    changedKeyCount += 2;
    runMillis(millis);
  }

  boolean isLinkTransfer(Envelope message) {
    return message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID
        && getStoreNodes(Site.A).stream().anyMatch(node -> node.getId() == message.from())
        && getStoreNodes(Site.B).stream().anyMatch(node -> node.getId() == message.to());
  }

  // Random bytes do not compress.
  static Mutation createRandomPut(SimWorld world, String key) {
    byte[] value = new byte[VALUE_BYTES];
    world.getRandom().nextBytes(value);
    return createPut(key, "label", Bytes.copyOf(value));
  }
}
