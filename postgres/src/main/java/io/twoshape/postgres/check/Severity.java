package io.twoshape.postgres.check;

/** Both severities stop a migration, but a plan can waive a warning. */
public enum Severity {
  ERROR,
  WARNING
}
