package io.twoshape.postgres.check;

import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A provider whose customers have no superuser, and so need other remedies. */
enum ManagedService {
  /** Also Aurora. */
  RDS("rdsadmin", "rds_superuser", "set %s in the DB parameter group (on Aurora, the cluster's)"),
  CLOUD_SQL("cloudsqladmin", "cloudsqlsuperuser", "set the database flag %s"),
  AZURE("azuresu", "azure_pg_admin", "set the server parameter %s");

  private final String superuser;
  private final String administratorGroup;
  private final String settingFormat;

  ManagedService(String superuser, String administratorGroup, String settingFormat) {
    this.superuser = superuser;
    this.administratorGroup = administratorGroup;
    this.settingFormat = settingFormat;
  }

  static Optional<ManagedService> findService(SqlSession session) {
    List<String> superusers = session.queryTexts("SELECT rolname FROM pg_roles WHERE rolsuper");
    return Stream.of(values())
        .filter(service -> superusers.contains(service.superuser))
        .findFirst();
  }

  /** Returns this provider's remedy, which has the arguments of the one in {@code check}. */
  Optional<String> findRemedyFormat(Check check) {
    return Optional.ofNullable(
        switch (check) {
          case WAL_LEVEL ->
              settingFormat.formatted(getLogicalSetting()) + ", and restart the server";
          case REPLICATION_LIMIT ->
              settingFormat.formatted("%1$s = %3$s") + ", and restart the server";
          case UNBOUNDED_SLOT ->
              settingFormat.formatted("%1$s")
                  + " or, if it is read-only, waive this check and watch the free storage";
          case REPLICATION_PRIVILEGE -> this == RDS ? "run GRANT rds_replication TO %1$s" : null;
          case REPLICATION_ROLE_PRIVILEGE, TARGET_REPLICATION_ROLE_PRIVILEGE ->
              "run GRANT " + administratorGroup + " TO %2$s";
          case ROW_SECURITY_PRIVILEGE ->
              "as an administrator, run ALTER ROLE %3$s BYPASSRLS on both servers";
          case EXTENSION_PRIVILEGE ->
              "allow it on the server and, as a member of "
                  + administratorGroup
                  + ", run this in the target database: %2$s";
          case EVENT_TRIGGER_PRIVILEGE ->
              "disable them, or waive this check if they neither write a table nor refuse a command";
          default -> null;
        });
  }

  private String getLogicalSetting() {
    return switch (this) {
      case RDS -> "rds.logical_replication = 1";
      case CLOUD_SQL -> "cloudsql.logical_decoding = on";
      case AZURE -> "wal_level = logical";
    };
  }
}
