package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Trial;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SecretStatement;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The definition of the subscription through which the other site reads site {@code publisher}. */
record Subscription(Shard shard, Site publisher, Function<Site, SqlSession> sessions) {
  /**
   * A failed connection, one that the publisher accepts without its password, a timeout, and a
   * missing privilege.
   */
  private static final Set<String> CONNECTION_STATES = Set.of("08006", "2F003", "57014", "42501");

  private static final String START_TIME_QUERY =
      "SELECT extract(epoch FROM pg_postmaster_start_time())";

  /**
   * Two servers on one machine can share a port if each has its own address or socket directory.
   */
  private static final String IS_OWN_ADDRESS =
      """
      SELECT port = current_setting('port')::int AND CASE
        WHEN host ^@ '/' THEN inet_server_addr() IS NOT NULL AND host(inet_server_addr()) !~ '^(127\\.|::1$)'
        WHEN host ~ '^(127\\.|::1$)' THEN listeners && ARRAY['*', '0.0.0.0', '::', host]
          OR host IN ('127.0.0.1', '::1') AND 'localhost' = ANY (listeners)
        ELSE host = 'localhost' END
      FROM (VALUES (lower(?::text), ?::int)) AS address (host, port),
        regexp_split_to_array(current_setting('listen_addresses'), '[, ]+') AS listeners
      """;

  /** Without {@code hasTimeout}, the publisher keeps a subscriber that does not answer. */
  String formatConnection(boolean hasTimeout) {
    DatabaseUrl server = sessions.apply(publisher).findServerUrl();
    return shard.getUrl(publisher).formatSubscriberConnectionString(server.getSingleAddress())
        + server
            .findPassword()
            .map(password -> " " + DatabaseUrl.formatSetting("password", password))
            .orElse("")
        + " options='-c statement_timeout=0 -c lock_timeout=0 -c idle_in_transaction_session_timeout=0"
        + (ServerVersion.readVersion(sessions.apply(publisher)).hasTransactionTimeout()
            ? " -c transaction_timeout=0"
            : "")
        + (hasTimeout ? "" : " -c wal_sender_timeout=0")
        + " -c idle_session_timeout=0 -c row_security=off'";
  }

  /** Returns the SQL that creates it, which only the subscriber's session can run. */
  String stageCreation() {
    return SecretStatement.stageStatement(sessions.apply(publisher.getOther()), formatCreation());
  }

  /** With origin = none, a change that arrived from the other site is not sent back. */
  private String formatCreation() {
    // The subscriber passes this option to the publisher, for the slot of each table that it
    // copies.
    boolean hasFailoverSlots =
        ServerVersion.readOlderVersion(sessions.apply(Site.A), sessions.apply(Site.B))
            .hasFailoverSlots();
    return "CREATE SUBSCRIPTION twoshape CONNECTION %s PUBLICATION twoshape WITH (create_slot = false, slot_name = %s, copy_data = false, origin = none, streaming = off, run_as_owner = %s%s);"
        .formatted(
            Sql.quoteText(formatConnection(true)),
            Sql.quoteText(shard.formatSlotName(publisher)),
            StreamEndpoint.hasForcedRowSecurity(sessions.apply(publisher)),
            hasFailoverSlots ? ", failover = true" : "");
  }

  /** Lets the subscriber's server connect, with its own network and files, and undoes that. */
  List<Finding> listConnectionFindings() {
    SqlSession subscriber = sessions.apply(publisher.getOther());
    String creation =
        "CREATE SUBSCRIPTION twoshape_trial CONNECTION %s PUBLICATION twoshape_trial WITH (create_slot = false, slot_name = NONE, enabled = false, copy_data = false)"
            .formatted(Sql.quoteText(formatConnection(true)));
    return Trial.findSecretFailure(subscriber, creation)
        .map(failure -> describeFailure(subscriber, failure))
        .orElseGet(() -> findOwnAddress(subscriber))
        .stream()
        .toList();
  }

  /** The trial also passes if the subscriber's own server has that role and database. */
  private Optional<Finding> findOwnAddress(SqlSession subscriber) {
    SqlSession source = sessions.apply(publisher);
    if (subscriber.queryTexts(START_TIME_QUERY).equals(source.queryTexts(START_TIME_QUERY))) {
      return Optional.empty();
    }
    return shard
        .getUrl(publisher)
        .listSubscriberAddresses(source.findServerUrl().getSingleAddress())
        .stream()
        .filter(address -> subscriber.queryBoolean(IS_OWN_ADDRESS, address.host(), address.port()))
        .findFirst()
        .map(
            address ->
                Check.SUBSCRIPTION_CONNECTION.createFinding(
                    shard.getUrl(publisher),
                    "on its machine, " + address + " is that server itself"));
  }

  private Optional<Finding> describeFailure(SqlSession subscriber, Trial.Failure failure) {
    if (failure.sqlState().equals(SecretStatement.WOULD_BE_RECORDED)) {
      return Optional.of(
          Check.STATEMENT_TRACKING_PRIVILEGE.createFinding(
              Sql.quoteName(subscriber.getUrl().user())));
    }
    if (failure.sqlState().equals(SecretStatement.WOULD_FIRE_TRIGGER)) {
      return Optional.of(
          Check.EVENT_TRIGGER_PASSWORD.createFinding(Sql.quoteName(subscriber.getUrl().user())));
    }
    return CONNECTION_STATES.contains(failure.sqlState())
        ? Optional.of(
            Check.SUBSCRIPTION_CONNECTION.createFinding(shard.getUrl(publisher), failure.message()))
        : Optional.empty();
  }
}
