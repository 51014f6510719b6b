package io.twoshape.postgres.check;

import static io.twoshape.postgres.check.Severity.ERROR;
import static io.twoshape.postgres.check.Severity.WARNING;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/**
 * A condition of a database that stops a migration. Its message and its remedy are format strings
 * whose first argument is the object. docs/troubleshooting.md has a section for each.
 */
public enum Check {
  // The table
  TABLE_OWNER(ERROR, "role %2$s does not own table %1$s", "run GRANT %3$s TO %2$s"),
  PARTITION_OWNER(ERROR, "role %2$s does not own table %1$s", "run ALTER TABLE %1$s OWNER TO %3$s"),
  CREATE_SCHEMA_PRIVILEGE(
      ERROR, "role %1$s cannot create schemas", "run GRANT CREATE ON DATABASE %2$s TO %1$s"),
  COLUMN_DEPENDENT(ERROR, "%1$s depends on column %2$s, which the plan replaces", "drop it first"),
  GENERATED_COLUMN(ERROR, "column %1$s is generated", "drop its expression first"),
  COLUMN_PRIVILEGES(
      ERROR, "column %1$s has privileges of its own", "grant them on the table instead"),
  PARTIAL_SELECT_PRIVILEGE(
      ERROR,
      "%1$s may read only some columns of table %2$s, and the view reads all",
      "grant it SELECT on the table, or on a view of those columns instead"),
  VIEW_READS_WHOLE_ROWS(
      ERROR,
      "view %1$s reads whole rows of table %2$s, so contract would change the meaning of its "
          + "field %3$s",
      "name its columns first, or give the new column another name"),
  STORED_ROW_TYPE(
      ERROR,
      "%1$s holds rows of table %2$s, which would not be converted",
      "give it another type first, such as jsonb"),
  TRACK_COUNTS(
      ERROR, "the server does not count the writes in each shape", "set track_counts = on"),
  REPLICATION_ROLE_PRIVILEGE(
      ERROR,
      "backfill must not fire trigger %1$s",
      "run GRANT SET ON PARAMETER session_replication_role TO %2$s"),
  ALWAYS_TRIGGER_IN_CONVERSION(
      ERROR, "backfill would fire trigger %1$s", "run ALTER TABLE %2$s ENABLE TRIGGER %1$s"),
  TABLE_RULE(ERROR, "table %1$s has the rule %2$s", "drop it first"),
  FORCED_ROW_SECURITY(
      ERROR,
      "table %1$s hides rows from its owner",
      "run ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY"),
  INHERITANCE(
      ERROR,
      "table %1$s is a partition or takes part in inheritance",
      "only a partitioned table as a whole is supported"),
  PUBLISHED_TABLE(
      ERROR,
      "publication %1$s would send the new columns to subscribers that lack them",
      "remove table %2$s from it"),
  SUBSCRIBED_TABLE(
      ERROR,
      "the rows that subscription %1$s writes to table %2$s are not translated",
      "remove the table from it"),
  MIGRATION_DEPENDENT(ERROR, "%1$s depends on %2$s, which the migration removes", "drop it first"),
  OBJECT_IN_SHAPE_SCHEMA(
      ERROR, "%1$s is in schema %2$s, which cleanup drops", "move it out with SET SCHEMA"),
  FUNCTION_NEEDS_SHAPE_SCHEMA(
      ERROR,
      "function %1$s seems to need schema %2$s, which cleanup drops",
      "leave the table's name unqualified, and give the function the new version's search_path"),
  FINAL_NAME_TAKEN(
      ERROR,
      "column %1$s of table %2$s has the name that cleanup gives a new column",
      "rename or drop it"),
  PRIMARY_KEY(ERROR, "table %1$s needs a primary key of built-in types", "add one"),
  SHAPE_SCHEMA_NAME(ERROR, "the new shape's schema cannot be named %1$s", "choose a shorter 'to'"),
  SHAPE_SCHEMA_EXISTS(ERROR, "the new shape's schema %1$s already exists", "choose another 'to'"),
  RESERVED_PREFIX(ERROR, "the prefix %1$s is reserved", "rename the columns that have it"),
  COLUMN_NAME_CONFLICT(
      ERROR, "the table has a column %1$s, and so has the new shape", "rename or drop the former"),
  TABLE_REPLACED(
      ERROR, "%2$s", "give that its name back, or roll back to baseline and run 'migrate discard'"),
  EXPIRED_CHECK(
      ERROR,
      "some rows no longer pass constraint %1$s, so they cannot be converted",
      "run ALTER TABLE %2$s DROP CONSTRAINT %1$s, and add it as NOT VALID from dual-shape on"),
  TABLE_LOCK(
      ERROR,
      "transactions hold the lock of table %1$s for too long, such as %2$s",
      "wait for it or, if they always overlap, raise twoshape.control.lock_timeout_ms%3$s"),
  SHARD_COLUMNS_DIFFER(ERROR, "table %1$s has other columns than on shard 0", "make them equal"),

  // Triggers and functions
  FUNCTION_READS_WHOLE_ROWS(
      ERROR,
      "function %1$s reads whole rows of table %2$s, so contract would change the meaning of "
          + "its field %3$s",
      "name its columns first, or give the new column another name"),
  TRIGGER_MENTIONS_COLUMN(
      WARNING,
      "trigger %1$s mentions column %2$s, which the plan changes",
      "change function %3$s first"),
  TRIGGER_EXPANDS_ROW(
      WARNING,
      "trigger %1$s expands a whole row, whose columns the plan changes",
      "name the columns in function %2$s first"),
  TRIGGER_PASSES_ROW(
      WARNING,
      "trigger %1$s uses a whole row in line %2$s of function %3$s before the write is "
          + "translated, so it would get outdated values",
      "make it an AFTER trigger, or name the columns"),
  FUNCTION_USES_REUSED_NAME(
      WARNING,
      "function %1$s seems to use column %2$s of table %3$s, and would get the shape of its "
          + "caller",
      "give it a search_path with ALTER FUNCTION, or the new column another name"),
  IMPLICIT_FUNCTION_USES_COLUMN(
      WARNING,
      "function %1$s, which %2$s runs, seems to use column %3$s of table %4$s, and would fail in "
          + "the new version's sessions",
      "run ALTER FUNCTION %1$s SET search_path = %5$s, with any other schemas that it needs"),
  FUNCTION_RETURNS_FIXED_COLUMNS(
      WARNING,
      "function %1$s returns rows of table %2$s from a fixed list of columns, which the plan "
          + "changes",
      "declare it with RETURNS TABLE"),
  FUNCTION_RETURNS_REUSED_NAME(
      ERROR,
      "function %1$s returns rows of table %2$s, whose field %3$s would have another meaning "
          + "than in the new shape",
      "declare it with RETURNS TABLE, or give the new column another name"),
  FUNCTION_TAKES_ROW(
      WARNING,
      "function %1$s takes a row of table %2$s and mentions column %3$s, which the plan changes",
      "change it first"),
  POSITIONAL_FUNCTION(
      WARNING,
      "function %1$s seems to match the columns of table %2$s by position in line %3$s, which "
          + "differs in the new shape",
      "name the columns instead of the row type or *%4$s"),
  AMBIGUOUS_NAME(
      WARNING,
      "function %1$s uses the name %2$s in a query of table %3$s, where it means a column of "
          + "that table in one shape and something else in the other",
      "qualify it"),

  // Servers and roles
  SERVER_VERSION(ERROR, "a site move needs PostgreSQL %2$s or later", "upgrade the server"),
  DATABASE_ERROR(ERROR, "%2$s", "correct that"),
  CONNECTION_LIMIT(
      WARNING,
      "%1$s is %2$s, but it must be at least %3$s, because twoshape needs %4$s connections per "
          + "shard beside those in use",
      "raise it"),
  REPLICATION_LIMIT(
      ERROR, "%1$s is %2$s, but the move needs at least %3$s", "raise it, and restart the server"),
  WAL_LEVEL(ERROR, "the server cannot publish", "set wal_level = logical, and restart the server"),
  UNBOUNDED_SLOT(WARNING, "a dead standby site could fill the disk", "set max_slot_wal_keep_size"),
  SYNCHRONOUS_WILDCARD(
      ERROR, "synchronous_standby_names would match the other site", "replace its * by names"),
  UNSYNCHRONIZED_SLOTS(
      WARNING,
      "a failover would break the stream",
      "name the synchronous standbys' slots in synchronized_standby_slots"),
  REPLICATION_PRIVILEGE(ERROR, "a privilege is missing", "run ALTER ROLE %1$s REPLICATION"),
  ROLE_MEMBERSHIP(ERROR, "a privilege is missing", "run GRANT %1$s TO %2$s"),
  MEMBER_OF_DRIVER_ROLE(
      ERROR, "role %1$s could connect to a sealed database", "run REVOKE %2$s FROM %1$s"),
  CONNECT_GRANTOR(
      ERROR,
      "role %1$s has granted CONNECT, which a cutover revokes and must grant again in its name",
      "run GRANT %1$s TO %2$s at both sites"),
  SUBSCRIPTION_PASSWORD(
      ERROR, "a subscription needs a password for this database", "add it to ~/.pgpass"),
  TARGET_REPLICATION_ROLE_PRIVILEGE(
      ERROR,
      "conversion must not fire the triggers of table %1$s",
      "run GRANT SET ON PARAMETER session_replication_role TO %2$s"),
  ROLE_MISSING_AT_TARGET(
      ERROR, "it lacks what site %2$s has: %1$s", "add it exactly as it is there"),
  ROLE_DIFFERS_AT_TARGET(ERROR, "it has what site %2$s lacks: %1$s", "make it equal at both sites"),
  DEFAULT_OVERRIDDEN(
      ERROR,
      "the driver's role overrides the default %1$s, so the servers cannot be compared",
      "reset it with ALTER ROLE at both sites"),
  DEFAULT_DIFFERS(
      ERROR,
      "its sessions lack the default %1$s of site %2$s",
      "set it in the server's configuration"),

  // The moving database
  FOREIGN_SUBSCRIPTION(ERROR, "subscription %1$s would write to a sealed database", "drop it"),
  FOREIGN_SLOT(ERROR, "the logical replication slot %1$s would not move", "drop it"),
  FOREIGN_ORIGIN(
      ERROR,
      "a write under the replication origin %1$s would not be replicated",
      "stop its users, and run pg_replication_origin_drop(%1$s)"),
  INVALID_INDEX(
      ERROR,
      "index %1$s is not valid, so replication would miss rows of table %2$s",
      "let its build finish, or drop it"),
  HASH_INDEX(
      ERROR,
      "index %1$s holds no nulls, so replication would miss rows of table %2$s",
      "replace it by a B-tree, or add a primary key"),
  GENERATED_COLUMN_INDEX(
      ERROR,
      "index %1$s has a generated column, so replication would miss rows of table %2$s",
      "drop it, or give the table a primary key without one"),
  TABLE_IN_DRIVER_SCHEMA(
      ERROR,
      "%1$s is in the driver's schema, which is not replicated",
      "run ALTER TABLE %1$s SET SCHEMA public"),
  MATERIALIZED_VIEW(
      ERROR,
      "materialized view %1$s cannot be replicated",
      "drop it, and create it again after the move"),
  UNLOGGED_TABLE(ERROR, "table %1$s is unlogged", "run ALTER TABLE %1$s SET LOGGED"),
  KEYLESS_TABLE(
      ERROR,
      "table %1$s has no primary key",
      "add one, or run ALTER TABLE %1$s REPLICA IDENTITY FULL"),
  DEFERRABLE_KEY(
      ERROR, "the primary key of table %1$s is deferrable", "replace it by an immediate one"),
  REPLICA_IDENTITY(
      ERROR, "table %1$s has no replica identity", "run ALTER TABLE %1$s REPLICA IDENTITY DEFAULT"),
  RELATION_OWNER(
      ERROR, "role %3$s does not own %1$s", "run GRANT %2$s TO %3$s, or give it another owner"),
  OWNER_SET_OPTION(
      ERROR, "a subscription writes %1$s as its owner", "run GRANT %2$s TO %3$s WITH SET TRUE"),
  ALWAYS_TRIGGER(
      ERROR, "trigger %1$s would fire at both sites", "run ALTER TABLE %2$s ENABLE TRIGGER %1$s"),
  EVENT_TRIGGER(ERROR, "event trigger %1$s would fire on the commands of a cutover", "drop it"),
  EXTENSION_TABLES(ERROR, "the tables of extension %1$s are not replicated", "drop it"),
  LARGE_OBJECTS(ERROR, "large objects cannot be replicated", "move them to bytea columns"),
  GENERATED_REPLICA_IDENTITY(
      ERROR,
      "the replica identity of table %1$s includes the generated column %2$s, which fails "
          + "updates and deletes once it is published",
      "give the table a primary key without such a column, and REPLICA IDENTITY DEFAULT"),
  USER_MAPPING(
      ERROR,
      "only a superuser can read the options of the user mapping for %1$s on server %2$s",
      "map PUBLIC instead, or drop it and create it again after the move"),
  INEXACT_EQUALITY(
      ERROR,
      "table %1$s has no primary key, and the standby cannot identify a row by column %2$s, "
          + "whose type %3$s has no exact equality",
      "add a primary key"),
  UNQUALIFIED_NAME(
      WARNING,
      "function %1$s uses %2$s without its schema, which fails in replication, where "
          + "search_path is empty",
      "run ALTER FUNCTION %1$s SET search_path = %3$s"),
  UNQUALIFIED_OPERATOR(
      ERROR,
      "function %1$s uses type %2$s, whose operators are not found in replication, where "
          + "search_path is empty",
      "run ALTER FUNCTION %1$s SET search_path = %3$s"),
  UNVALIDATED_DOMAIN(
      ERROR,
      "constraint %1$s of domain %2$s is not validated, and the standby would refuse a row that"
          + " violates it",
      "run ALTER DOMAIN %2$s VALIDATE CONSTRAINT %1$s"),
  FOREIGN_PUBLICATION(
      ERROR, "publication %1$s would not move", "drop it, and create it again after the move"),
  ENUM_HASH_PARTITION(
      ERROR,
      "table %1$s is partitioned by the hash of an enum, which differs between servers",
      "partition it by another key"),
  GENERATED_TIME_ZONE(
      ERROR,
      "function %1$s computes a generated column, which replication would do in another time "
          + "zone than the client's",
      "run ALTER FUNCTION %1$s SET TimeZone = 'UTC', or another zone"),
  GENERATED_VOLATILE(
      ERROR,
      "function %1$s uses %2$s, so the standby would compute another value for a generated "
          + "column",
      "run ALTER TABLE %3$s ALTER %4$s DROP EXPRESSION, and fill it in a trigger"),
  TARGET_NOT_EMPTY(
      ERROR,
      "the database is not empty, and is no current copy",
      "drop it and create it again (DROP DATABASE needs WITH (FORCE))"),
  RESTORE_FAILS(
      ERROR,
      "the schema of site %1$s cannot be created here: %2$s",
      "create what it needs at the target, or grant the missing privilege"),
  RESTORE_DIFFERS(
      ERROR,
      "%1$s would differ from site %2$s after the copy",
      "pg_dump does not carry that, so make it equal in both databases first"),
  INHERITED_COLUMN_ORDER(
      ERROR,
      "%1$s would differ from site %2$s after the copy",
      "pg_dump puts inherited columns first, so create the table again in that order, or end "
          + "its inheritance"),

  // The cutover
  CATALOG_DIFFERS(
      ERROR, "%1$s differs from site %2$s", "DDL is not replicated, so run it at both sites"),
  TRIGGER_PENDING(
      ERROR,
      "%1$s differs from site %2$s",
      "twoshape changes it once the table's open transactions have ended"),
  PRIVILEGED_SESSION(
      ERROR,
      "a session of role %1$s (application %2$s) is connected, which a seal cannot refuse",
      "end it, and give applications a role that is neither a superuser nor the driver's"),
  PREPARED_TRANSACTION(ERROR, "the prepared transaction %1$s is open", "commit it or roll it back"),
  STREAM_CHECK_PENDING(
      ERROR,
      "the stream is still being checked for missed commits, after a time without heartbeats",
      "wait"),
  UNPUBLISHED_TABLE(
      ERROR,
      "table %1$s was created after the copy began",
      "drop it, or create it anew at the standby too, empty and with the same columns"),
  REPLICA_NOT_STREAMING(
      ERROR,
      "the physical replica of slot %1$s is not streaming, and would miss the cutover",
      "start it, or drop the slot and never promote it"),
  REPLICA_LAG(
      ERROR,
      "the physical replica %1$s lags by more than 300 ms",
      "let it catch up, or stop it and never promote it");

  private final Severity severity;
  private final String messageFormat;
  private final String remedyFormat;

  Check(Severity severity, String messageFormat, String remedyFormat) {
    this.severity = severity;
    this.messageFormat = messageFormat;
    this.remedyFormat = remedyFormat;
  }

  public static Optional<Check> findById(String id) {
    return Arrays.stream(values()).filter(check -> check.getId().equals(id)).findFirst();
  }

  /** Returns the name by which plans, messages and SQL scripts refer to this check. */
  public String getId() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Severity getSeverity() {
    return severity;
  }

  public Finding createFinding(Object... arguments) {
    return new Finding(
        this,
        String.valueOf(arguments[0]),
        messageFormat.formatted(arguments),
        remedyFormat.formatted(arguments));
  }
}
