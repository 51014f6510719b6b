package io.twoshape.postgres.check;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** One object that fails one check. */
public record Finding(Check check, String object, String message, String remedy) {
  /**
   * Runs {@code sql}, whose rows are a check's id and a text[] with the arguments of its message.
   */
  public static List<Finding> queryFindings(SqlSession session, String sql, Object... parameters) {
    return session.queryRows(sql, Finding::readFinding, parameters);
  }

  /** Returns this finding with a message that names its database. */
  public Finding addLocation(Shard shard, Site site) {
    return new Finding(check, object, shard.locateMessage(site, message), remedy);
  }

  /** Returns the one-line form, for a gate or an error. */
  public String formatLine() {
    return "[%s] %s; %s".formatted(check.getId(), message, remedy);
  }

  private static Finding readFinding(ResultSet row) throws SQLException {
    return Check.findById(row.getString(1))
        .orElseThrow()
        .createFinding(SqlSession.readTexts(row, 2).toArray());
  }
}
