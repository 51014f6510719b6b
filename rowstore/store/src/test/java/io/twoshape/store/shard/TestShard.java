package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.plan.SchemaFile;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.CommittedLog;
import io.twoshape.raft.RaftGroup;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.store.state.Catalog;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.ShardStorage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The leader of shard 0 at site A. Its changes commit only when the test calls {@link
 * #commitChanges}.
 */
public final class TestShard implements EpochSource {
  public static final int LEADER_ID = 1;
  public static final List<Integer> STANDBY_IDS = List.of(4, 5);

  private static final List<Table> TABLES =
      SchemaFile.parse(
          "schema.yaml",
          "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: a, type: text}]}");

  public final SimWorld world = new SimWorld(1);
  public final SimProcess process = world.startNode(LEADER_ID, Site.A);
  public final EventLoop loop = process.getLoop();
  public final List<Consumer<Boolean>> unconfirmedReads = new ArrayList<>();
  public final ShardContext context;
  public final LeaderLog log;
  public Epoch announcedEpoch = Epoch.INITIAL;
  public int fetchCount;

  public TestShard() {
    SimDisk disk = world.createDisk();
    LsmStores stores = new LsmStores(disk, loop, LsmSettings.forMemory(32 << 20, 1 << 20));
    Catalog.Cache catalogs = new Catalog.Cache();
    ShardState state =
        new ShardState(ShardImage.EMPTY, new ShardStorage(0, stores, disk, loop), catalogs);
    NodeInfo self = new NodeInfo(LEADER_ID, NodeInfo.Role.STORE, Site.A, "simulated", 0, 0);
    ShardMap map =
        new ShardMap(1, List.of(self), List.of(List.of(LEADER_ID)), List.of(STANDBY_IDS));
    context = new ShardContext(0, self, state, createGroup(), this, () -> map);
    log = new LeaderLog(context, loop, StoreSettings.DEFAULTS, catalogs, () -> false);
  }

  @Override
  public Epoch getAnnouncedEpoch() {
    return announcedEpoch;
  }

  @Override
  public void fetchEpoch() {
    fetchCount++;
  }

  /** Announces and proposes the next epoch. */
  public void proposeEpoch(boolean sealed) {
    announcedEpoch =
        new Epoch(
            announcedEpoch.number() + 1,
            Phase.BASELINE,
            Site.A,
            0,
            sealed,
            true,
            Phase.BASELINE,
            TABLES);
    log.append(new ShardChange.InstallEpoch(announcedEpoch, List.of(), false));
  }

  /** Commits and returns every appended change. */
  public List<LeaderLog.Entry> commitChanges() {
    List<LeaderLog.Entry> entries = new ArrayList<>();
    while (context.state().getPosition() < log.getPosition()) {
      LeaderLog.Entry entry = log.removeCommitted();
      context.state().applyChange(entry.change());
      entry.onCommit().run();
      entries.add(entry);
    }
    return entries;
  }

  /** Returns a mock that is also its own committed log. */
  private RaftGroup createGroup() {
    return (RaftGroup)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftGroup.class, CommittedLog.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getLeaderId" -> LEADER_ID;
                  case "getIncarnation", "getReleasedIndex" -> 0L;
                  case "isLost" -> false;
                  case "getCommittedLog" -> proxy;
                  case "confirmRead" -> addUnconfirmedRead(arguments[0]);
                  case "propose", "retainAfter", "setReaderActive" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  @SuppressWarnings("unchecked")
  private boolean addUnconfirmedRead(Object onConfirmed) {
    return unconfirmedReads.add((Consumer<Boolean>) onConfirmed);
  }
}
