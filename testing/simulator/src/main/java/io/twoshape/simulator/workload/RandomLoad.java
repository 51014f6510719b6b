package io.twoshape.simulator.workload;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.EpochInvariants;
import io.twoshape.simulator.invariant.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** App servers at both sites that read and write a few keys in every shape. */
public final class RandomLoad {
  /**
   * Keys that are prefixes of others, and keys whose UTF-8 order differs from their UTF-16 order.
   */
  private static final List<String> KEY_SUFFIXES = List.of("", "0", "é", "\uff5e", "📦");

  private final SimCluster cluster;
  private final EpochInvariants epochs;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final SimRowGenerator rows;
  private final List<String> keys;
  private final List<AppClient> clients = new ArrayList<>();
  private final Map<String, Long> seenVersions = new HashMap<>();
  private boolean stopped;

  public RandomLoad(
      SimCluster cluster,
      EpochInvariants epochs,
      Coverage coverage,
      String secondPlan,
      int keyCount) {
    this.cluster = cluster;
    this.epochs = epochs;
    this.coverage = coverage;
    random = cluster.getWorld().getRandom().split();
    rows = new SimRowGenerator(random, Plan.parse("plan", secondPlan), epochs::getLatest);
    keys =
        IntStream.range(0, keyCount)
            .mapToObj(
                i ->
                    "k" + i / KEY_SUFFIXES.size() + "-" + KEY_SUFFIXES.get(i % KEY_SUFFIXES.size()))
            .toList();
  }

  /** Returns a put in the first shape for each key. */
  public List<Mutation> drawInitialRows() {
    return keys.stream()
        .map(key -> new Mutation(Mutation.Kind.PUT, key, rows.drawRow("v1"), Mutation.ANY_VERSION))
        .toList();
  }

  public List<AppClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  /**
   * Makes {@code client} send a request every {@code meanInterval}, without waiting for answers.
   */
  public void addClient(AppClient client, Duration meanInterval) {
    clients.add(client);
    scheduleRequest(client, meanInterval);
  }

  public void stop() {
    stopped = true;
  }

  private void scheduleRequest(AppClient client, Duration meanInterval) {
    // Every other request follows at once, so that writes share log entries and meet uncommitted
    // rows.
    long delayNanos = random.nextBoolean() ? 0 : random.nextLong(4 * meanInterval.toNanos());
    client
        .getProcess()
        .getLoop()
        .schedule(
            Duration.ofNanos(delayNanos),
            () -> {
              if (!stopped) {
                sendRequest(client);
                scheduleRequest(client, meanInterval);
              }
            });
  }

  private void sendRequest(AppClient client) {
    String key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
    Table table = epochs.getLatest().tables().getFirst();
    int percentile = random.nextInt(100);
    String shape =
        drawShape(percentile < 50 ? table.getWritableShapes() : table.getReadableShapes());
    if (percentile < 2) {
      clearAddress(client, shape, key);
    } else if (percentile < 12) {
      readAndSave(client, shape, key);
    } else if (percentile < 45) {
      client.write(shape, drawMutation(shape, key), result -> onResult("write", key, result));
    } else if (percentile < 50) {
      Mutation put =
          new Mutation(Mutation.Kind.PUT, key, rows.drawRow(shape), Mutation.ANY_VERSION);
      client.probeWrite(
          drawNode(key), drawEpoch(), shape, put, result -> onResult("direct write", key, result));
    } else if (percentile < 70) {
      client.probeRead(drawNode(key), drawEpoch(), shape, key);
    } else if (percentile < 99) {
      client.read(shape, key, result -> onResult("read", key, result));
    } else {
      client.scanTable(
          shape, scanned -> coverage.count(scanned.isPresent() ? "scan: served" : "scan: refused"));
    }
  }

  private void clearAddress(AppClient client, String shape, String key) {
    client.write(
        shape,
        new Mutation(Mutation.Kind.PATCH, key, rows.createNullAddress(shape), Mutation.ANY_VERSION),
        result -> {
          // The history checker judges only the writes that were accepted.
          Invariant.VALID_HISTORY.require(
              !(result instanceof Result.Refused refused
                  && refused.message().contains("must be null while")),
              () -> "a PATCH that clears the address is refused: " + result);
          onResult("clear", key, result);
        });
  }

  private void readAndSave(AppClient client, String shape, String key) {
    client.read(
        shape,
        key,
        read -> {
          if (!stopped && read instanceof Result.Found found) {
            Mutation put =
                new Mutation(
                    Mutation.Kind.PUT,
                    key,
                    rows.drawSave(shape, found.columns()),
                    random.nextBoolean() ? found.version() : Mutation.ANY_VERSION);
            client.write(shape, put, result -> onResult("save", key, result));
          }
        });
  }

  private String drawShape(List<Shape> validShapes) {
    return random.nextInt(20) == 0
        ? RandomChoices.pickOne(random, Shipments.SHAPES)
        : RandomChoices.pickOne(random, validShapes).name();
  }

  private Mutation drawMutation(String shape, String key) {
    long expectedVersion =
        random.nextInt(4) == 0
            ? seenVersions.getOrDefault(key, Mutation.ABSENT)
            : Mutation.ANY_VERSION;
    return switch (random.nextInt(8)) {
      case 0 -> new Mutation(Mutation.Kind.DELETE, key, Row.EMPTY, expectedVersion);
      case 1, 2, 3 -> new Mutation(Mutation.Kind.PUT, key, rows.drawRow(shape), expectedVersion);
      default -> new Mutation(Mutation.Kind.PATCH, key, rows.drawPatch(shape), expectedVersion);
    };
  }

  private SimNode drawNode(String key) {
    Site primary = epochs.getLatest().primarySite();
    Site site = random.nextInt(4) == 0 ? primary.getOther() : primary;
    SimNode leader =
        random.nextInt(3) == 0
            ? cluster.findLeader(
                new Group(site, ShardMap.computeShard(key, cluster.getSettings().shardCount())))
            : null;
    List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE, site);
    // A paused node is the most likely to answer from stale state.
    List<SimNode> paused = nodes.stream().filter(node -> node.getProcess().isPaused()).toList();
    return leader != null
        ? leader
        : RandomChoices.pickOne(random, paused.isEmpty() ? nodes : paused);
  }

  private long drawEpoch() {
    return Math.max(1, epochs.getLatest().number() + random.nextInt(-2, 2));
  }

  private void onResult(String operation, String key, Result result) {
    coverage.count(
        operation
            + ": "
            + switch (result) {
              case Result.Refused refused -> refused.code();
              case Result.Retry retry -> retry.code();
              default -> "served";
            });
    switch (result) {
      case Result.Found found -> seenVersions.put(key, found.version());
      case Result.Written written -> seenVersions.put(key, written.version());
      default -> seenVersions.remove(key);
    }
  }
}
