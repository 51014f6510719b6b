package io.twoshape.postgres.replication;

import io.twoshape.postgres.sql.Sql;
import java.util.List;

/**
 * Lets a row that passed a time-dependent check at the primary arrive later, or in another time
 * zone. Clients are still checked, so a cutover needs no DDL.
 */
record CheckExemptions(StreamEndpoint endpoint) {
  private static final String EXEMPTED_CHECKS =
      """
      SELECT objid FROM pg_depend JOIN pg_constraint ON classid = pg_constraint.tableoid AND objid = oid
      WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'twoshape.is_apply_worker'::regproc AND coninhcount = 0
      """;

  private static final String ENFORCED_CHECKS =
      "SELECT oid FROM pg_constraint WHERE oid IN (%s EXCEPT %s)"
          .formatted(Sql.loadScript("time-dependent-checks"), EXEMPTED_CHECKS);

  void exemptAllChecks() {
    replaceChecks(ENFORCED_CHECKS, true);
  }

  /** For a copy, {@link ConstraintRepair} handles the checks of tables. */
  void exemptDomainChecks() {
    replaceChecks(ENFORCED_CHECKS + " AND contypid <> 0", true);
  }

  /** Leaves their validation to {@link ConstraintRepair#restoreConstraints}. */
  void removeExemptions() {
    replaceChecks(EXEMPTED_CHECKS, false);
  }

  private void replaceChecks(String idQuery, boolean shouldExempt) {
    List<String> ids = endpoint.session().queryTexts(idQuery);
    if (!ids.isEmpty()) {
      endpoint.runScripts(Sql.loadScript("check-exemptions"), shouldExempt, ids);
    }
  }
}
