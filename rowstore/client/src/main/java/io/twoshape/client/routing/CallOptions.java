package io.twoshape.client.routing;

import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.SessionId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one call.
 *
 * @param fixedEpoch the epoch of every attempt, or 0 to let the router choose. With a fixed epoch,
 *     the call can also be refused with STALE_EPOCH, which is final, or with SEALED, EPOCH_AHEAD or
 *     OVERLOADED, which the caller may retry.
 * @param session identifies this one write, so that it applies once over all calls that repeat it
 * @param callerName replaces the connection's client name in the list of a shape's users
 * @param shapeDefinitionId the {@linkplain ShapeDefinitions definition} that the shape must have,
 *     or 0 for any. With another, the call is refused with SHAPE_RETIRED.
 * @param timeout replaces the router's timeout
 * @param aliasSession another session under which a call may have sent this write
 */
public record CallOptions(
    long fixedEpoch,
    @Nullable SessionId session,
    @Nullable String callerName,
    long shapeDefinitionId,
    @Nullable Duration timeout,
    @Nullable SessionId aliasSession) {
  public static final CallOptions DEFAULT = new CallOptions(0, null, null);

  /** Creates the options that a gateway passes on from its own caller. */
  public CallOptions(long fixedEpoch, @Nullable SessionId session, @Nullable String callerName) {
    this(fixedEpoch, session, callerName, ShapeDefinitions.UNBOUND, null, null);
  }

  public CallOptions withSessions(SessionId newSession, SessionId alias) {
    return new CallOptions(fixedEpoch, newSession, callerName, shapeDefinitionId, timeout, alias);
  }

  public CallOptions withShapeDefinitionId(long definitionId) {
    return new CallOptions(fixedEpoch, session, callerName, definitionId, timeout, aliasSession);
  }

  public CallOptions withTimeout(Duration newTimeout) {
    return new CallOptions(
        fixedEpoch,
        session,
        callerName,
        shapeDefinitionId,
        RouterSettings.normalizeTimeout(newTimeout),
        aliasSession);
  }

  boolean hasFixedEpoch() {
    return fixedEpoch != 0;
  }
}
