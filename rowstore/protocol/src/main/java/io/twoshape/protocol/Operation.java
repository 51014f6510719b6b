package io.twoshape.protocol;

import io.twoshape.core.codec.Tag;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RowProblem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a request asks of one shard. */
public sealed interface Operation {
  /** A linearizable read of one row. */
  @Tag(1)
  record Get(String key) implements Operation {}

  /**
   * Reads the shard's rows after {@code afterKey} (empty for the start), in the order of their
   * UTF-8 keys.
   *
   * @param problem if not null, selects the rows that have it, and replaces their columns by {@link
   *     #REASON_COLUMN}
   */
  @Tag(2)
  record Scan(String afterKey, int limit, boolean unparsedOnly, @Nullable RowProblem problem)
      implements Operation {
    public static final String REASON_COLUMN = "reason";

    public Scan(String afterKey, int limit, boolean unparsedOnly) {
      this(afterKey, limit, unparsedOnly, null);
    }
  }

  /**
   * Applies all {@code mutations} under one version, or none, at most once per session and
   * sequence.
   *
   * @param completedBelow the session's lowest sequence that the client may still retry
   * @param abort whether to log a CANCELLED refusal instead of applying the mutations. Like any
   *     other attempt, it gets the first answer if the session and sequence already have one.
   * @param aliasSession a session whose answer for {@code sequence}, if it has one, is this write's
   *     too
   */
  @Tag(3)
  record Write(
      SessionId session,
      long sequence,
      long completedBelow,
      List<Mutation> mutations,
      boolean abort,
      @Nullable SessionId aliasSession)
      implements Operation {
    public Write(
        SessionId session,
        long sequence,
        long completedBelow,
        List<Mutation> mutations,
        boolean abort) {
      this(session, sequence, completedBelow, mutations, abort, null);
    }

    public Write(SessionId session, long sequence, long completedBelow, List<Mutation> mutations) {
      this(session, sequence, completedBelow, mutations, false);
    }
  }
}
