package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.twoshape.postgres.routing.PoolerConsole.PoolState;
import io.twoshape.postgres.routing.PoolerConsole.ServerConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the server connections of one PgBouncer process that outlast a switch away from their site.
 * A silent host or a frozen PgBouncer there never ends them, and they count toward pool_size.
 */
final class StuckConnections {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final PoolerConsole console;
  private final Map<String, PoolLine> closedLinesByPool;
  private final Predicate<PoolLine> linkKiller;
  private final Map<String, Stopwatch> switchAgesById = new HashMap<>();

  /**
   * @param closedLinesByPool a live view of each pool's line for its closed site
   * @param linkKiller kills the link pool to which a line leads, or returns false if there is none
   */
  StuckConnections(
      PoolerConsole console,
      Map<String, PoolLine> closedLinesByPool,
      Predicate<PoolLine> linkKiller) {
    this.console = console;
    this.closedLinesByPool = closedLinesByPool;
    this.linkKiller = linkKiller;
  }

  /** Precedes the RELOAD for {@code pools}, after which no column shows a connection's site. */
  void recordConnections(Set<String> pools, Map<String, PoolState> states) {
    Set<String> leavingPools =
        Maps.filterEntries(
                states,
                entry -> {
                  PoolLine line = closedLinesByPool.get(entry.getKey());
                  return pools.contains(entry.getKey())
                      && line != null
                      && entry.getValue().leadsTo(line);
                })
            .keySet();
    // The list of connections can be long, and a seal has usually ended them all.
    if (leavingPools.isEmpty()
        || Sets.intersection(leavingPools, console.readActivity().busyPools()).isEmpty()) {
      return;
    }
    for (ServerConnection connection : console.listServerConnections()) {
      if (leavingPools.contains(connection.pool())) {
        switchAgesById.putIfAbsent(connection.id(), Stopwatch.createStarted());
      }
    }
  }

  /** Ends the stuck connections of {@code pool} alone, if they lead to a link pool. */
  boolean tryKillLink(String pool) {
    return linkKiller.test(Objects.requireNonNull(closedLinesByPool.get(pool)));
  }

  /** Returns each pool that still has a recorded connection after the timeout, once. */
  Set<String> takeStuckPools() {
    Set<String> dueIds =
        Set.copyOf(
            Maps.filterValues(switchAgesById, age -> age.elapsed().compareTo(CLOSE_TIMEOUT) > 0)
                .keySet());
    switchAgesById.keySet().removeAll(dueIds);
    List<ServerConnection> connections =
        dueIds.isEmpty() ? List.of() : console.listServerConnections();
    return connections.stream()
        .filter(connection -> connection.isObsolete() && dueIds.contains(connection.id()))
        .map(ServerConnection::pool)
        .collect(Collectors.toSet());
  }
}
