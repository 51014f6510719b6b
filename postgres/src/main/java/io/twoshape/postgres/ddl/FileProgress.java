package io.twoshape.postgres.ddl;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import org.jspecify.annotations.Nullable;

/** A file's row of twoshape.ddl_files. The last two components are JSON. */
record FileProgress(
    int statementCount, String digest, String settings, @Nullable String pendingObjects) {
  /** Throws {@link DatabaseException} unless {@code file} starts with what has run. */
  static FileProgress readProgress(SqlSession primary, DdlFile file) {
    FileProgress progress =
        primary
            .queryRows(
                "SELECT statement_count, digest, settings, pending_objects FROM twoshape.ddl_files WHERE name = ?",
                row ->
                    new FileProgress(
                        row.getInt(1), row.getString(2), row.getString(3), row.getString(4)),
                file.getName())
            .stream()
            .findFirst()
            .orElse(new FileProgress(0, "", "{}", null));
    if (!progress.digest().equals(file.getDigest(progress.statementCount()))) {
      throw new DatabaseException(
          "%d statements have run under the name %s, and the file no longer starts with those; restore them or, if this is another file, pass --name"
              .formatted(progress.statementCount(), file.getName()));
    }
    return progress;
  }
}
