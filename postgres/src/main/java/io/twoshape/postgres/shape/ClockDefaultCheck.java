package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/**
 * With 'access: table', an insert of the new version gets the old column's default. PostgreSQL
 * converts now() to that column's type in the session's time zone, which the plan cannot undo.
 */
record ClockDefaultCheck(ShapeLayout layout) {
  /** Returns the columns with a default whose new column has a time or a zone that they lack. */
  List<CatalogColumn> listCandidates() {
    return layout.listTwoWayTranslations().stream()
        .filter(_ -> !layout.usesView())
        .flatMap(
            translation ->
                translation.sources().stream()
                    .filter(CatalogColumn::hasDefault)
                    .filter(
                        source ->
                            translation.targets().stream()
                                .anyMatch(target -> isMoreExact(target.type(), source.type()))))
        .toList();
  }

  /** The session needs the driver's schema. */
  List<Finding> listFindings(SqlSession session) {
    return listCandidates().stream()
        .filter(
            source ->
                session.queryBoolean(
                    "SELECT twoshape.find_zoned_default(?::regclass, ?::name) IS NOT NULL",
                    layout.stored().quoteName(),
                    source.name()))
        .map(source -> Check.ACCESS_CLOCK_DEFAULT.createFinding(source.name()))
        .toList();
  }

  /** {@code targetType} is spelled as in the plan, and {@code sourceType} as in the catalog. */
  private static boolean isMoreExact(String targetType, String sourceType) {
    return sourceType.equals("date")
        ? targetType.matches("(?is).*\\btimestamp.*")
        : sourceType.matches("timestamp.* without time zone")
            && targetType.matches("(?is).*\\btimestamp(tz\\b|.*\\bwith\\s+time\\s+zone).*");
  }
}
