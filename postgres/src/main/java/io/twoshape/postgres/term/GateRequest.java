package io.twoshape.postgres.term;

import io.twoshape.core.epoch.Epoch;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says that a command waits at gates, which then accept only inspections that began after this
 * request.
 *
 * @param id rises with each request, and stays when the command has ended
 * @param force whether the command has --force
 * @param irreversibleEpoch the epoch that the command would commit, if no rollback undoes its DDL
 */
public record GateRequest(long id, Kind kind, boolean force, @Nullable Epoch irreversibleEpoch) {
  public static final GateRequest NONE = new GateRequest(0, Kind.NONE, false, null);

  /** The step that waits. */
  public enum Kind {
    NONE,
    CUTOVER,
    TABLE_CHANGE
  }

  /** Returns {@link #irreversibleEpoch} if it follows {@code current}. */
  public Optional<Epoch> findIrreversibleEpoch(Epoch current) {
    return Optional.ofNullable(irreversibleEpoch)
        .filter(next -> next.number() == current.number() + 1);
  }
}
