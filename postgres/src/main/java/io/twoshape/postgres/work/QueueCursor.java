package io.twoshape.postgres.work;

import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.UUID;

/**
 * A position in twoshape.queue that skips no entry whose transaction commits late. See queue.sql.
 * It is valid for one server and one filter. An entry that becomes pending needs a new id.
 */
final class QueueCursor {
  static final int ENTRY_COUNT_MAX = 200;
  private static final String FIRST_ID = new UUID(0, 0).toString();

  private String startId = FIRST_ID;
  private List<String> openTransactionIds = List.of();

  void rewind() {
    startId = FIRST_ID;
    openTransactionIds = List.of();
  }

  /** Returns the ids of some pending entries. It returns each again until the entry is deleted. */
  List<String> readEntryIds(SqlSession session, long attempt, int tableId, List<String> keyNames) {
    return session
        .queryRows(
            """
            SELECT start_id, open_ids::text[], entry_ids::text[]
            FROM twoshape.read_queue(?, ?, ?, ?, ?::uuid, ?::bigint[])
            """,
            row -> {
              startId = row.getString(1);
              openTransactionIds = SqlSession.readTexts(row, 2);
              return SqlSession.readTexts(row, 3);
            },
            attempt,
            tableId,
            keyNames,
            ENTRY_COUNT_MAX,
            startId,
            openTransactionIds)
        .getFirst();
  }
}
