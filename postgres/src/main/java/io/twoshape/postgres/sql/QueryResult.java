package io.twoshape.postgres.sql;

import java.util.List;
import java.util.Optional;

/**
 * The answer to one query of a {@link PipelinedSession}.
 *
 * @param rows the values as text; a null is empty
 * @param error the server's primary message
 */
public record QueryResult(List<List<String>> rows, Optional<String> error) {
  /** Returns the rows, or throws {@link DatabaseException} if the query has failed. */
  public List<List<String>> requireRows() {
    if (error.isPresent()) {
      throw new DatabaseException(error.get());
    }
    return rows;
  }
}
