package io.twoshape.postgres.check;

import com.google.common.collect.ImmutableSet;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/** A privilege that a managed service may grant without a trace in the catalog. */
enum Privilege {
  /** The server checks the privilege before it searches for the slot. */
  REPLICATION("SELECT pg_drop_replication_slot('twoshape_trial')", "42501"),
  /** The server checks the privilege before it parses the connection string. */
  SUBSCRIPTION(
      "CREATE SUBSCRIPTION twoshape_trial CONNECTION 'invalid' PUBLICATION twoshape WITH (connect = false)",
      "42501"),
  REPLICATION_ROLE("SET session_replication_role = replica", "42501"),
  EVENT_TRIGGERS("SET event_triggers = off", "42501", "42704");

  private final String statement;
  private final ImmutableSet<String> refusalStates;

  Privilege(String statement, String... refusalStates) {
    this.statement = statement;
    this.refusalStates = ImmutableSet.copyOf(refusalStates);
  }

  /** Returns the privilege that {@code finding} reports as missing. */
  static Optional<Privilege> findMissing(Finding finding) {
    return Optional.ofNullable(
        switch (finding.check()) {
          case REPLICATION_PRIVILEGE -> REPLICATION;
          case ROLE_MEMBERSHIP ->
              finding.object().equals("pg_create_subscription") ? SUBSCRIPTION : null;
          case REPLICATION_ROLE_PRIVILEGE, TARGET_REPLICATION_ROLE_PRIVILEGE -> REPLICATION_ROLE;
          case EVENT_TRIGGER_PRIVILEGE -> EVENT_TRIGGERS;
          default -> null;
        });
  }

  boolean isGranted(SqlSession session) {
    return Trial.findFailure(session, statement)
        .filter(failure -> refusalStates.contains(failure.sqlState()))
        .isEmpty();
  }
}
