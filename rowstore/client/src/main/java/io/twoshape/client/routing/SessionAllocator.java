package io.twoshape.client.routing;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import org.jspecify.annotations.Nullable;

/**
 * Assigns one shard's writes to sessions. Starting a session needs no round trip; see {@link
 * SessionId}.
 */
final class SessionAllocator {
  private final EventLoop loop;
  private @Nullable ClientSession current;
  private long watermarkMillis;

  SessionAllocator(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Binds {@code write} to the first sequence of the session of {@code options} or, if that is
   * null, to the next of the client's own.
   */
  void assignSession(Payload.Write write, CallOptions options) {
    SessionId callerSession = options.session();
    write.joinSession(
        callerSession == null
            ? getUsableSession()
            : new ClientSession(callerSession, options.aliasSession(), loop.nanoTime()));
  }

  private ClientSession getUsableSession() {
    long now = loop.nanoTime();
    if (current == null || !current.isUsable(now)) {
      long createdMillis = Math.max(loop.currentTimeMillis(), watermarkMillis + 1);
      current =
          new ClientSession(new SessionId(createdMillis, loop.getRandom().nextLong()), null, now);
    }
    return current;
  }

  /**
   * Leaves the sequence of a {@code sent} write open, so that the shard keeps its answer for a
   * resumption. It would keep every later answer of the session too, so new writes start another.
   */
  void abandonWrite(Payload.Write write, boolean sent) {
    if (sent) {
      write.getSession().markExpired();
    } else {
      write.getSession().completeSequence(write.getSequence());
    }
  }

  void completeWrite(Payload.Write write, Result result) {
    write.getSession().completeSequence(write.getSequence());
    if (result instanceof Result.Written) {
      write.getSession().markUsed(loop.nanoTime());
    } else if (result instanceof Result.Refused refused
        && refused.code() == ErrorCode.OUTCOME_UNKNOWN
        && refused.detail() > 0) {
      write.getSession().markExpired();
      watermarkMillis = Math.max(watermarkMillis, refused.detail());
    }
  }
}
