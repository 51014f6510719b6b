package io.twoshape.postgres.check;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** One object that fails one check. */
public record Finding(Check check, String object, String message, String remedy) {
  /** A finding with the arguments of its texts. */
  private record Row(Check check, List<String> arguments) {
    Finding createFinding(Optional<ManagedService> service) {
      Finding finding = check.createFinding(arguments.toArray());
      return service
          .flatMap(each -> each.findRemedyFormat(check))
          .map(
              format ->
                  new Finding(
                      check,
                      finding.object,
                      finding.message,
                      format.formatted(arguments.toArray())))
          .orElse(finding);
    }
  }

  /**
   * Runs {@code sql}, whose rows are a check's id and a text[] with the arguments of its message. A
   * privilege that the catalog lacks counts as missing only if the server also refuses its use.
   */
  public static List<Finding> queryFindings(SqlSession session, String sql, Object... parameters) {
    List<Row> rows = session.queryRows(sql, Finding::readRow, parameters);
    Optional<ManagedService> service =
        rows.isEmpty() ? Optional.empty() : ManagedService.findService(session);
    return rows.stream()
        .map(row -> row.createFinding(service))
        .filter(
            finding ->
                Privilege.findMissing(finding)
                    .filter(privilege -> privilege.isGranted(session))
                    .isEmpty())
        .toList();
  }

  /** Returns this finding with a message that names its database. */
  public Finding addLocation(Shard shard, Site site) {
    return new Finding(check, object, shard.locateMessage(site, message), remedy);
  }

  /** Returns the one-line form, for a gate or an error. */
  public String formatLine() {
    return "[%s] %s; %s".formatted(check.getId(), message, remedy);
  }

  private static Row readRow(ResultSet row) throws SQLException {
    // The functions that describe an object ignore the snapshot, and return null once it is
    // dropped.
    if (Arrays.asList((Object[]) row.getArray(2).getArray()).contains(null)) {
      throw DatabaseException.createConflict(
          "an object was dropped during the check " + row.getString(1) + "; try again");
    }
    return new Row(Check.findById(row.getString(1)).orElseThrow(), SqlSession.readTexts(row, 2));
  }
}
