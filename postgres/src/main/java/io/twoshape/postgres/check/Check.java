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
  COLUMN_DEPENDENT(
      ERROR,
      "%1$s depends on column %2$s, which the plan replaces",
      "drop it first, or name a view, trigger, function or policy in replace_dependents; to make a key a bigint, use widen_integer"),
  KEY_DEPENDENT(
      ERROR, "%1$s depends on the primary key of %2$s, which the plan replaces", "drop it first"),
  WIDEN_COLUMN(
      ERROR,
      "widen_integer cannot replace column %1$s, because %2$s",
      "remove that cause, or the operation"),
  WIDEN_REFERENCE(
      ERROR,
      "column %1$s references the widened column %2$s",
      "list it in the plan's 'tables', as in {table: %3$s, operations: [widen_integer: {column: %4$s}]}"),
  COLUMN_ORDER(
      WARNING,
      "contract moves column %1$s to the end of its table, so an INSERT, a COPY or a SELECT * that "
          + "relies on the order then uses another column, without an error",
      "name the columns in each such statement of the applications"),
  GENERATED_COLUMN(ERROR, "column %1$s is generated", "drop its expression first"),
  LATE_KEY(
      ERROR,
      "%2$s gives column %1$s of the primary key its value after the write is translated",
      "compute it in a BEFORE trigger whose name starts with an ASCII letter"),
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
  TYPED_TABLE(
      ERROR,
      "table %1$s was created with OF, so its columns cannot change",
      "run ALTER TABLE %1$s NOT OF"),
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
  RESERVED_NAME_DEPENDENT(
      ERROR,
      "%1$s uses domain %2$s, which cleanup drops",
      "define it again with the qualified name of the table"),
  RELATION_NAME_TAKEN(
      ERROR, "cleanup moves %1$s to schema %2$s, which has that name", "rename one of the two"),
  PRIMARY_KEY(ERROR, "table %1$s needs a primary key of built-in types", "add one"),
  SHAPE_SCHEMA_NAME(ERROR, "the new shape's schema cannot be named %1$s", "choose a shorter 'to'"),
  SHAPE_SCHEMA_EXISTS(ERROR, "the new shape's schema %1$s already exists", "choose another 'to'"),
  ACCESS_REUSED_NAME(
      ERROR,
      "both shapes have a column %1$s, with different meanings",
      "give the new column another name, or set 'access: view'"),
  ACCESS_KEY_COLUMN(
      ERROR,
      "column %1$s is part of the primary key",
      "set 'access: view' to rename it, or use widen_integer to make it a bigint"),
  ACCESS_SOURCE_DEFAULT(
      ERROR,
      "column %1$s has a default and its new columns are nullable, so an insert of null in the "
          + "new shape would get that default",
      "declare a new column with 'nullable: false', or set 'access: view'"),
  ACCESS_TWO_DEFAULTS(
      ERROR,
      "an insert that omits column %1$s would need a different value in each shape",
      "remove '%2$s' from the plan, or set 'access: view'"),
  ACCESS_CLOCK_DEFAULT(
      WARNING,
      "until contract, an insert of the new version gets the default of column %1$s in that "
          + "column's type, by the time zone of its session",
      "set 'access: view' or, for a timestamp, waive this if every session has the plan's time zone"),
  DEFERRABLE_CONSTRAINT(
      WARNING,
      "constraint %1$s of table %2$s is deferrable, but SET CONSTRAINTS misses its replacement "
          + "until contract, and a unique one checks each row at once while it is built",
      "name it in 'drop_dependents' and add it after contract, or waive this if no write relies on that"),
  FOREIGN_KEY_ORDER(
      WARNING,
      "the replacement of foreign key %1$s would cascade after the check of %2$s, so a delete "
          + "would fail if a row of table %3$s references its parent through both",
      "run ALTER TABLE %3$s ALTER CONSTRAINT %2$s INITIALLY DEFERRED or, if no row does, waive this"),
  NATURAL_JOIN(
      WARNING,
      "tables %1$s and %2$s get columns of the same name, so a NATURAL JOIN of them would return no rows",
      "write JOIN ... USING in each such statement of the applications, and waive this"),
  RESERVED_PREFIX(ERROR, "the prefix %1$s is reserved", "rename the columns that have it"),
  COLUMN_NAME_CONFLICT(
      ERROR, "the table has a column %1$s, and so has the new shape", "rename or drop the former"),
  TABLE_REPLACED(
      ERROR, "%2$s", "give that its name back, or roll back to baseline and run 'migrate discard'"),
  EXPIRED_CHECK(
      ERROR,
      "some rows no longer pass constraint %1$s, so they cannot be converted",
      "run ALTER TABLE %2$s DROP CONSTRAINT %1$s, and add it as NOT VALID from dual-shape on"),
  CONVERSION_TIME_ZONE(
      WARNING,
      "function %1$s computes a generated column or an index entry, which conversion would do again in UTC",
      "run ALTER FUNCTION %1$s SET TimeZone = 'UTC', or the zone of your applications"),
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
      "change function %3$s first, or name the trigger in replace_dependents"),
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
  WAL_FUNCTIONS(
      ERROR,
      "the server does not report its WAL position: %2$s",
      "let role %1$s call that function, or move the database with your provider's own tools"),
  UNBOUNDED_SLOT(WARNING, "a dead standby site could fill the disk", "set max_slot_wal_keep_size"),
  SYNCHRONOUS_WILDCARD(
      ERROR, "synchronous_standby_names would match the other site", "replace its * by names"),
  UNSYNCHRONIZED_SLOTS(
      WARNING,
      "a failover would break the stream",
      "name the synchronous standbys' slots in synchronized_standby_slots or, on version 16, waive this check"),
  REPLICATION_PRIVILEGE(ERROR, "a privilege is missing", "run ALTER ROLE %1$s REPLICATION"),
  ROLE_MEMBERSHIP(ERROR, "a privilege is missing", "run GRANT %1$s TO %2$s"),
  SIGNAL_PRIVILEGE(
      ERROR,
      "role %1$s cannot end the sessions of %2$s in a cutover",
      "run GRANT pg_signal_backend TO %1$s or, if the server refuses that, GRANT %2$s TO %1$s"),
  PROVIDER_ROLE(
      ERROR,
      "it lacks the provider's role %1$s, which owns objects or has grants at site %2$s",
      "run CREATE ROLE %1$s ROLE %3$s"),
  MEMBER_OF_DRIVER_ROLE(
      ERROR, "role %1$s could connect to a sealed database", "run REVOKE %2$s FROM %1$s"),
  CONNECT_GRANTOR(
      ERROR,
      "role %1$s has granted CONNECT, which a cutover revokes and must grant again in its name",
      "run GRANT %1$s TO %2$s at both sites"),
  SUBSCRIPTION_PASSWORD(
      ERROR, "a subscription needs a password for this database", "add it to ~/.pgpass"),
  STATEMENT_TRACKING_PRIVILEGE(
      ERROR,
      "pg_stat_statements would record the subscription's password, because role %1$s cannot suspend it",
      "run GRANT SET ON PARAMETER pg_stat_statements.track TO %1$s"),
  EVENT_TRIGGER_PASSWORD(
      ERROR,
      "an event trigger could log the subscription's password, because role %1$s cannot skip it",
      "run GRANT SET ON PARAMETER session_replication_role TO %1$s, or disable each trigger that fires on CREATE FUNCTION"),
  SUBSCRIPTION_CONNECTION(
      ERROR,
      "its server cannot subscribe to %1$s: %2$s",
      "let that server connect with a password or, if it needs another address or other files "
          + "than the control nodes, add subscription_host or subscription_sslrootcert to that URL"),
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
  UNLOGGED_TABLE(
      WARNING,
      "the unlogged table %1$s has %2$s, and the move blocks its clients twice while it rewrites it",
      "run ALTER TABLE %1$s SET LOGGED at a quiet time, or waive this check"),
  ROW_SECURITY_PRIVILEGE(
      ERROR,
      "table %1$s forces row security, which would hide rows from role %3$s",
      "as a superuser, run ALTER ROLE %3$s BYPASSRLS on both servers"),
  RELATION_OWNER(
      ERROR, "role %3$s does not own %1$s", "run GRANT %2$s TO %3$s, or give it another owner"),
  OWNER_SET_OPTION(
      ERROR, "a subscription writes %1$s as its owner", "run GRANT %2$s TO %3$s WITH SET TRUE"),
  ALWAYS_TRIGGER(
      ERROR, "trigger %1$s would fire at both sites", "run ALTER TABLE %2$s ENABLE TRIGGER %1$s"),
  EVENT_TRIGGER(
      ERROR,
      "event trigger %1$s would fire at the standby, on a login or in the stream",
      "run ALTER EVENT TRIGGER %1$s DISABLE or, unless its event is login, ENABLE"),
  EVENT_TRIGGER_PRIVILEGE(
      WARNING,
      "event triggers would fire on the commands of role %1$s, also inside a cutover",
      "as a superuser, run GRANT SET ON PARAMETER event_triggers TO %1$s or, on version 16, disable them or waive this check"),
  EXTENSION_PRIVILEGE(
      ERROR,
      "only a superuser may create extension %1$s",
      "as one, run this in the target database: %2$s"),
  EXTENSION_TABLES(
      ERROR,
      "table %1$s of extension %2$s has over 16 MB, which a cutover cannot compare in time",
      "delete its outdated rows, and run VACUUM FULL %1$s"),
  EXTENSION_READ_PRIVILEGE(
      ERROR,
      "role %3$s cannot read all of %1$s, in which extension %2$s keeps data",
      "on both servers, run GRANT pg_read_all_data TO %3$s and, for a table with row security, ALTER ROLE %3$s BYPASSRLS"),
  EXTENSION_WRITE_PRIVILEGE(
      ERROR,
      "the extension's data in %1$s differs from site %2$s, and role %3$s cannot write it",
      "on both servers, run GRANT pg_write_all_data TO %3$s"),
  STORAGE_EXTENSION(
      ERROR,
      "extension %1$s creates and tracks tables of its own, which the stream does not carry",
      "move this database with the extension's own tools"),
  SERVER_COUNTER(
      WARNING,
      "%2$s %1$s uses a transaction id or a WAL position, and those jump or go back at a cutover and at its rollback",
      "order rows by a sequence instead, or waive this if nothing compares such a value with a later one"),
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
      "table %1$s has no usable key, and the standby cannot identify a row by column %2$s, "
          + "whose type %3$s has no exact equality",
      "add a primary key that is not deferrable, or a unique index on NOT NULL columns"),
  UNQUALIFIED_NAME(
      WARNING,
      "function %1$s uses %2$s without its schema, which fails in conversion and replication, where "
          + "search_path is empty",
      "run ALTER FUNCTION %1$s SET search_path = %3$s"),
  UNQUALIFIED_OPERATOR(
      ERROR,
      "function %1$s uses type %2$s, whose operators are not found in conversion and replication, where "
          + "search_path is empty",
      "run ALTER FUNCTION %1$s SET search_path = %3$s"),
  UNVALIDATED_DOMAIN(
      ERROR,
      "constraint %1$s of domain %2$s is not validated, and the standby would refuse a row that"
          + " violates it",
      "run ALTER DOMAIN %2$s VALIDATE CONSTRAINT %1$s"),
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
      "during a move, run 'migrate recopy'; otherwise drop it and create it again (DROP DATABASE needs WITH (FORCE))"),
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
      ERROR,
      "%1$s differs from site %2$s",
      "run the missing DDL at the site that lacks it, and further DDL with 'twoshape ddl'"),
  EVENT_TRIGGER_DIFFERS(
      ERROR,
      "event trigger %1$s differs from the primary's",
      "as a superuser, run this in the standby database: %2$s"),
  EXTENSION_ROWS_PENDING(
      ERROR, "the extension's data in %1$s differs from site %2$s", "wait until it is copied"),
  MATERIALIZED_VIEW(
      ERROR, "materialized view %1$s has no rows yet", "wait until twoshape has refreshed it"),
  TRIGGER_PENDING(
      ERROR,
      "%1$s differs from site %2$s",
      "twoshape changes it once the table's open transactions have ended"),
  PRIVILEGED_SESSION(
      ERROR,
      "a session of role %1$s (application %2$s) is connected, which a seal cannot refuse or end",
      "end it, and give applications a role that is neither a superuser nor the driver's"),
  DDL_RUNNING(
      ERROR, "'twoshape ddl' is running in process %1$s", "wait, or interrupt that command"),
  PREPARED_TRANSACTION(ERROR, "the prepared transaction %1$s is open", "commit it or roll it back"),
  STREAM_CHECK_PENDING(
      ERROR, "the stream is still being checked for missed commits, after a reconnect", "wait"),
  OPEN_WRITE_TRANSACTION(
      ERROR,
      "process %1$s of role %2$s and application %3$s has had a write transaction open since %4$s",
      "wait for it, or repeat the command with --force, which ends that session"),
  UNPUBLISHED_TABLE(
      ERROR,
      "table %1$s was created after the copy began",
      "a partition or a table of 'twoshape ddl' follows by itself; drop any other, or create it anew at the standby too, empty and with the same columns"),
  REPLICA_NOT_STREAMING(
      ERROR,
      "the physical replica of slot %1$s is not streaming, and would miss the cutover",
      "start it, or drop the slot and never promote it"),
  REPLICA_LAG(
      ERROR,
      "the physical replica %1$s lags by more than 300 ms",
      "let it catch up, or stop it and never promote it"),

  // Consumers of logical replication
  ALL_TABLES_PUBLICATION(
      WARNING,
      "publication %1$s would also send the tables of schema twoshape, which stop a subscription",
      "waive this if its consumers ignore that schema; otherwise run BEGIN; DROP PUBLICATION %1$s; CREATE PUBLICATION %1$s FOR TABLES IN SCHEMA %2$s; COMMIT with the same options, during which they keep running"),
  PUBLISHED_UNLOGGED_TABLE(
      WARNING,
      "the move makes table %1$s logged, so publication %2$s would start to send its changes",
      "waive this if each subscriber has that table, and every other consumer accepts it"),
  TWO_PHASE_SLOT(
      ERROR,
      "slot %1$s decodes prepared transactions, which the other site receives as ordinary ones",
      "turn off its option two_phase"),
  ORIGIN_FILTER(
      ERROR,
      "the consumer of slot %1$s skips changes with a replication origin, which the stream's have",
      "remove that option from it, as ALTER SUBSCRIPTION ... SET (origin = any) does, and let it connect"),
  UNSEEN_CONSUMER(
      WARNING,
      "no consumer of slot %1$s was seen streaming, so it may filter by origin, and then miss changes",
      "keep it connected for 10 s, or check that it has no option such as origin = none"),
  SLOT_PLUGIN(
      ERROR,
      "slot %1$s needs the output plugin %2$s, with which this server creates no slot: %3$s",
      "install that plugin"),
  SLOT_NAME_IN_USE(
      ERROR,
      "this server has another slot with the name of the primary's slot %1$s",
      "drop the one that no consumer needs, or give one consumer a copy with another name"),
  PUBLICATION_DIFFERS(
      ERROR,
      "publication %1$s differs from the primary's",
      "wait or, if the driver's role lacks the privilege, run here as an administrator: %2$s"),
  SLOT_MIRROR_PENDING(ERROR, "the standby has no current mirror of slot %1$s yet", "wait"),
  CONSUMER_LAG(
      ERROR,
      "the consumer of slot %1$s has not confirmed %2$s, and the standby's WAL lacks earlier changes",
      "let it catch up, or drop the slot if it is unused"),
  SUBSCRIBER_COPYING(
      ERROR,
      "a subscriber is still copying a table through slot %1$s",
      "wait, or drop the slot if its subscription is gone"),
  SLOT_NOT_MOVED(
      ERROR,
      "slot %1$s has not been moved to this primary",
      "stop its consumer and run 'migrate move-slot %1$s --shard %2$s'; if it is unused, drop slot %3$s here");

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
