package io.twoshape.store.state;

import io.twoshape.core.cluster.Site;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.store.state.SessionTable.CachedResponse;
import io.twoshape.store.state.SessionTable.SessionImage;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one session, by sequence number. Most sessions have one, to an applied write. It
 * is kept in primitive fields, so that replacing it gives the garbage collector nothing to copy.
 */
final class Session {
  private long completedBelow;
  private long lastUse;
  private long estimatedBytes = SessionTable.ENTRY_BYTES;

  private boolean hasInlineResponse;

  /** Storing a reference would make the collector scan this session's card after every write. */
  private boolean inlineAtSiteA;

  private long inlineSequence;
  private long inlineFingerprint;
  private long inlineVersion;
  private long inlineEpoch;

  /** Null instead of empty. */
  private @Nullable NavigableMap<Long, CachedResponse> otherResponses;

  static Session fromImage(SessionImage image) {
    Session session = new Session();
    session.completeBelow(image.completedBelow());
    image.responses().forEach(session::addResponse);
    return session;
  }

  long getCompletedBelow() {
    return completedBelow;
  }

  long getLastUse() {
    return lastUse;
  }

  void setLastUse(long lastUse) {
    this.lastUse = lastUse;
  }

  long estimateBytes() {
    return estimatedBytes;
  }

  @Nullable CachedResponse findResponse(long sequence) {
    if (hasInlineResponse && sequence == inlineSequence) {
      return createInlineResponse();
    }
    return otherResponses == null ? null : otherResponses.get(sequence);
  }

  SessionImage createImage(SessionId id) {
    NavigableMap<Long, CachedResponse> responses =
        otherResponses == null ? new TreeMap<>() : new TreeMap<>(otherResponses);
    if (hasInlineResponse) {
      responses.put(inlineSequence, createInlineResponse());
    }
    return new SessionImage(id, completedBelow, responses);
  }

  /** Drops the answers below {@code sequence}, which the client has received. */
  void completeBelow(long sequence) {
    completedBelow = Math.max(completedBelow, sequence);
    if (hasInlineResponse && inlineSequence < completedBelow) {
      estimatedBytes -= SessionTable.ENTRY_BYTES;
      hasInlineResponse = false;
    }
    while (otherResponses != null && otherResponses.firstKey() < completedBelow) {
      estimatedBytes -= otherResponses.pollFirstEntry().getValue().estimateBytes();
      otherResponses = otherResponses.isEmpty() ? null : otherResponses;
    }
  }

  /** Stores the answer of a {@code sequence} that has none, unless the client has completed it. */
  void addResponse(long sequence, CachedResponse response) {
    if (sequence < completedBelow) {
      return;
    }
    estimatedBytes += response.estimateBytes();
    if (!hasInlineResponse && response.result() instanceof Result.Written written) {
      hasInlineResponse = true;
      inlineAtSiteA = written.site() == Site.A;
      inlineSequence = sequence;
      inlineFingerprint = response.fingerprint();
      inlineVersion = written.version();
      inlineEpoch = written.epoch();
    } else {
      otherResponses = otherResponses == null ? new TreeMap<>() : otherResponses;
      otherResponses.put(sequence, response);
    }
  }

  private CachedResponse createInlineResponse() {
    Site site = inlineAtSiteA ? Site.A : Site.B;
    return new CachedResponse(
        inlineFingerprint, new Result.Written(inlineVersion, inlineEpoch, site));
  }
}
