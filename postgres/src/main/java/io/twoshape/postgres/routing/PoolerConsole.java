package io.twoshape.postgres.routing;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PipelinedSession;
import io.twoshape.postgres.sql.QueryResult;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.logging.Logger;
import java.util.stream.Collectors;

/**
 * One connection to the admin console of one PgBouncer process. Discard it after an exception,
 * because it would connect again, possibly to another process.
 */
final class PoolerConsole implements AutoCloseable {
  /** A row of SHOW DATABASES. */
  record PoolState(String host, int port, String database, int poolSize, boolean paused) {
    boolean leadsTo(PoolLine line) {
      return line.address().equals(new DatabaseUrl.Address(host, port))
          && line.database().equals(database);
    }
  }

  /** A pool's queries so far, and the time that its clients have waited for a server connection. */
  record Totals(long queryCount, long waitMicros) {
    static final Totals NONE = new Totals(0, 0);
  }

  /** One role's open server connections in one pool, its clients, and their longest wait. */
  record RoleUsage(
      String pool, String role, int connectionCount, int clientCount, Duration longestWait) {}

  /** The pools in which a server connection is logging in, and those in which one is in use. */
  record Activity(Set<String> poolsWithLogin, Set<String> busyPools) {}

  /** A row of SHOW SERVERS. It is obsolete once a RELOAD has changed its pool's line. */
  record ServerConnection(String pool, String id, boolean isObsolete) {}

  /** PgBouncer disconnects a console whose command crosses the end of pkt_buf, of 4,096 bytes. */
  private static final int PACKET_BYTES_MAX = 4000;

  /** The bytes of a Query message with RESUME, without the pool's name. */
  private static final int COMMAND_BYTES = 15;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A strong reference, without which the logger and its filter could be collected. */
  private static final Logger JDBC_LOG = Logger.getLogger("org.postgresql.jdbc.PgConnection");

  static {
    // pgJDBC takes PgBouncer's version for PostgreSQL's, and would warn at each connection.
    JDBC_LOG.setFilter(
        entry -> !String.valueOf(entry.getMessage()).startsWith("Unsupported Server Version"));
  }

  private final SqlSession session;

  PoolerConsole(DatabaseUrl url) {
    session = SqlSession.createForPooler(url, TIMEOUT);
  }

  /** Returns an id of each console connection of this process, including this connection. */
  Set<String> listConsoleIds() {
    return session
        .queryRows(
            "SHOW CLIENTS",
            row ->
                String.join(
                    " ",
                    row.getString("database"),
                    row.getString("port"),
                    row.getString("connect_time"),
                    row.getString("ptr")))
        .stream()
        .filter(id -> id.startsWith("pgbouncer "))
        .collect(Collectors.toSet());
  }

  Map<String, String> readSettings() {
    return ImmutableMap.copyOf(
        session.queryRows(
            "SHOW CONFIG",
            row -> Map.entry(row.getString(1), Strings.nullToEmpty(row.getString(2)))));
  }

  String readSetting(String name) {
    return readSettings().getOrDefault(name, "");
  }

  /** Returns 18 for PgBouncer 1.18.0. */
  int readMinorVersion() {
    return Integer.parseInt(
        session.queryTexts("SHOW VERSION").getFirst().replaceFirst("^\\D*\\d+\\.(\\d+).*", "$1"));
  }

  Set<String> listUsers() {
    return Set.copyOf(session.queryTexts("SHOW USERS"));
  }

  Map<String, Totals> readTotals() {
    return ImmutableMap.copyOf(
        session.queryRows(
            "SHOW STATS",
            row ->
                Map.entry(
                    row.getString("database"),
                    new Totals(row.getLong("total_query_count"), row.getLong("total_wait_time")))));
  }

  List<RoleUsage> listRoleUsages() {
    return session.queryRows(
        "SHOW POOLS",
        row ->
            new RoleUsage(
                row.getString("database"),
                row.getString("user"),
                row.getInt("sv_active") + row.getInt("sv_idle") + row.getInt("sv_used"),
                row.getInt("cl_active") + row.getInt("cl_waiting"),
                Duration.ofSeconds(row.getLong("maxwait"), 1000 * row.getLong("maxwait_us"))));
  }

  List<ServerConnection> listServerConnections() {
    return session.queryRows(
        "SHOW SERVERS",
        row ->
            new ServerConnection(
                row.getString("database"),
                String.join(
                    " ",
                    row.getString("local_port"),
                    row.getString("connect_time"),
                    row.getString("ptr")),
                row.getInt("close_needed") != 0));
  }

  void writeSetting(String name, String value) {
    session.execute("SET " + name + " = " + value);
  }

  Map<String, PoolState> readPoolStates() {
    return ImmutableMap.copyOf(
        session.queryRows(
            "SHOW DATABASES",
            row ->
                Map.entry(
                    row.getString("name"),
                    new PoolState(
                        String.valueOf(row.getString("host")),
                        row.getInt("port"),
                        row.getString("database"),
                        row.getInt("pool_size"),
                        row.getInt("paused") != 0))));
  }

  Activity readActivity() {
    Activity activity = new Activity(new HashSet<>(), new HashSet<>());
    var _ =
        session.queryRows(
            "SHOW POOLS",
            row -> {
              if (row.getInt("sv_login") > 0) {
                activity.poolsWithLogin().add(row.getString("database"));
              }
              if (row.getInt("sv_active") + row.getInt("sv_tested") > 0) {
                activity.busyPools().add(row.getString("database"));
              }
              return true;
            });
    return activity;
  }

  /** Splits {@code pools} so that the commands for each part fit one packet. */
  static List<List<String>> partitionPools(Set<String> pools) {
    int nameBytes = pools.stream().mapToInt(String::length).max().orElse(0);
    return Lists.partition(List.copyOf(pools), PACKET_BYTES_MAX / (COMMAND_BYTES + nameBytes));
  }

  /**
   * Sends RELOAD, and RESUME for {@code resumedPools}, in one packet. PgBouncer then serves no
   * client between them, so it starts no login that the pause would interrupt.
   *
   * <p>Returns PgBouncer's error, if any. Before 1.25 a failed RELOAD returns none, and from then
   * on one may have loaded the pools and still fail, so only {@link #readPoolStates} shows the
   * result.
   */
  Optional<String> reloadConfiguration(Set<String> resumedPools) {
    return resumePools(List.of("RELOAD"), resumedPools).stream().findFirst();
  }

  /** Ignores PgBouncer's refusals, because another router may have been faster. */
  void resumePools(Set<String> pools) {
    var _ = resumePools(List.of(), pools);
  }

  private List<String> resumePools(List<String> firstCommands, Set<String> pools) {
    List<String> commands = new ArrayList<>(firstCommands);
    List<String> errors = new ArrayList<>();
    for (List<String> part : pools.isEmpty() ? List.of(List.<String>of()) : partitionPools(pools)) {
      part.forEach(pool -> commands.add(formatCommand("RESUME", pool)));
      errors.addAll(session.executePipelined(commands));
      commands.clear();
    }
    return errors;
  }

  /** Ends every other use of this console, except {@link #close}. */
  PipelinedSession openPipeline(Consumer<QueryResult> onResult) {
    return new PipelinedSession(session, _ -> {}, onResult);
  }

  /** Closes the server connections, and discards the settings that their logins have reported. */
  void reconnectPool(String pool) {
    session.execute(formatCommand("RECONNECT", pool));
  }

  /** Closes the client and server connections, and pauses {@code pool} if PgBouncer has it. */
  void killPool(String pool) {
    var _ = session.executePipelined(List.of(formatCommand("KILL", pool)));
  }

  static String formatCommand(String command, String pool) {
    return command + " " + Sql.quoteName(pool);
  }

  @Override
  public void close() {
    session.close();
  }
}
