package io.twoshape.store.state;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.EncodedList;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers that clients may still retry for. See {@link SessionId} for how an evicted session
 * stays expired.
 */
public final class SessionTable {
  /** The table's content, least recently used session first. */
  public record Image(long watermark, List<SessionImage> sessions) {
    static final Image EMPTY = new Image(-1, List.of());
  }

  /** One session's content. */
  public record SessionImage(
      SessionId id, long completedBelow, Map<Long, CachedResponse> responses) {}

  /** The stored answer to one write. */
  public record CachedResponse(long fingerprint, Result result) {
    int estimateBytes() {
      return ENTRY_BYTES
          + (result instanceof Result.Refused refused ? 3 * refused.message().length() : 0);
    }
  }

  record SessionSize(SessionId id, long estimatedBytes) {}

  static final int ENTRY_BYTES = 32;

  /** Above the number of app servers, whose sessions change with every write. */
  private static final int ACTIVE_COUNT_MAX = 1024;

  /** An eviction frees a tenth of the table, so it can pass over three tenths. */
  private static final int EVICTION_CANDIDATE_FACTOR = 4;

  // Every active session was used later than every idle one. The division affects no answer.
  private final Map<SessionId, Session> activeSessions = new LinkedHashMap<>();
  private final IdleSessions idleSessions = new IdleSessions();
  private final int activeCountMax;
  private long useCount;
  private long watermark;
  private long estimatedBytes;

  SessionTable(Image image) {
    this(image, ACTIVE_COUNT_MAX);
  }

  SessionTable(Image image, int activeCountMax) {
    this.activeCountMax = activeCountMax;
    watermark = image.watermark;
    for (SessionImage stored : image.sessions) {
      long sessionBytes = Session.fromImage(stored).estimateBytes();
      idleSessions.addSession(stored, sessionBytes);
      estimatedBytes += sessionBytes;
    }
  }

  /**
   * Returns the final answer to a write, or null if that write has provably not been applied or
   * refused.
   */
  public @Nullable Result findResult(SessionId id, long sequence, long fingerprint) {
    Session active = activeSessions.get(id);
    Session session = active != null ? active : decodeIdleSession(id);
    if (session == null
        ? id.createdMillis() <= watermark
        : sequence < session.getCompletedBelow()) {
      return new Result.Refused(
          ErrorCode.OUTCOME_UNKNOWN,
          "the request id has expired; read the row to learn whether the write applied",
          watermark);
    }
    CachedResponse response = session == null ? null : session.findResponse(sequence);
    if (response == null) {
      return null;
    }
    return response.fingerprint == fingerprint
        ? response.result
        : new Result.Refused(
            ErrorCode.BAD_REQUEST, "the request id was already used for a different write", 0);
  }

  /** Returns the highest {@code createdMillis} of any evicted session. */
  public long getWatermark() {
    return watermark;
  }

  /** Returns an upper bound on the encoded size. */
  public long estimateBytes() {
    return estimatedBytes;
  }

  /** Returns one session's part of {@link #estimateBytes}; 0 if it is unknown. */
  public long estimateSessionBytes(SessionId id) {
    Session active = activeSessions.get(id);
    return active != null ? active.estimateBytes() : idleSessions.getSessionBytes(id);
  }

  /** Returns the most that a write with {@code result} adds to {@link #estimateBytes}. */
  public static int estimateGrowthBytes(Result result) {
    return ENTRY_BYTES + new CachedResponse(0, result).estimateBytes();
  }

  public List<SessionId> listSessionsCreatedAfter(long timeMillis) {
    return streamByLastUse()
        .map(SessionSize::id)
        .filter(id -> id.createdMillis() > timeMillis)
        .toList();
  }

  /**
   * Returns sessions that together hold at least {@code bytes}: among the least recently used,
   * those with the earliest dates, which raise the watermark least.
   */
  public List<SessionId> selectOldestSessions(long bytes) {
    List<SessionSize> candidates =
        selectPrefix(streamByLastUse(), EVICTION_CANDIDATE_FACTOR * bytes);
    candidates.sort(Comparator.comparingLong(session -> session.id.createdMillis()));
    return selectPrefix(candidates.stream(), bytes).stream().map(SessionSize::id).toList();
  }

  private static List<SessionSize> selectPrefix(Stream<SessionSize> sessions, long bytes) {
    List<SessionSize> prefix = new ArrayList<>();
    long prefixBytes = 0;
    for (var iterator = sessions.iterator(); prefixBytes < bytes && iterator.hasNext(); ) {
      prefix.add(iterator.next());
      prefixBytes += prefix.getLast().estimatedBytes;
    }
    return prefix;
  }

  private Stream<SessionSize> streamByLastUse() {
    return Stream.concat(
        idleSessions.streamSizes(),
        streamActiveByLastUse()
            .map(entry -> new SessionSize(entry.getKey(), entry.getValue().estimateBytes())));
  }

  private Stream<Map.Entry<SessionId, Session>> streamActiveByLastUse() {
    return activeSessions.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getValue().getLastUse()));
  }

  private @Nullable Session decodeIdleSession(SessionId id) {
    SessionImage stored = idleSessions.findSession(id);
    return stored == null ? null : Session.fromImage(stored);
  }

  private Session activateSession(SessionId id) {
    if (activeSessions.size() >= activeCountMax) {
      for (var entry : streamActiveByLastUse().limit(1 + activeCountMax / 4).toList()) {
        idleSessions.addSession(
            entry.getValue().createImage(entry.getKey()), entry.getValue().estimateBytes());
        activeSessions.remove(entry.getKey());
      }
    }
    Session session = decodeIdleSession(id);
    if (session == null) {
      session = new Session();
      estimatedBytes += session.estimateBytes();
    } else {
      idleSessions.removeSession(id);
    }
    activeSessions.put(id, session);
    return session;
  }

  void addEntry(ShardChange.DeduplicationEntry deduplicationEntry) {
    Session active = activeSessions.get(deduplicationEntry.session());
    Session session = active != null ? active : activateSession(deduplicationEntry.session());
    estimatedBytes -= session.estimateBytes();
    session.setLastUse(++useCount);
    session.completeBelow(deduplicationEntry.completedBelow());
    session.addResponse(
        deduplicationEntry.sequence(),
        new CachedResponse(deduplicationEntry.fingerprint(), deduplicationEntry.result()));
    estimatedBytes += session.estimateBytes();
  }

  void expireSessions(List<SessionId> ids) {
    for (SessionId id : ids) {
      Session active = activeSessions.remove(id);
      estimatedBytes -= active != null ? active.estimateBytes() : idleSessions.removeSession(id);
      watermark = Math.max(watermark, id.createdMillis());
    }
  }

  Image createImage() {
    List<SessionImage> active =
        streamActiveByLastUse().map(entry -> entry.getValue().createImage(entry.getKey())).toList();
    ByteWriter content = idleSessions.copyContent(2 * ENTRY_BYTES * active.size());
    active.forEach(session -> IdleSessions.CODEC.write(content, session));
    return new Image(
        watermark,
        new EncodedList<>(
            SessionImage.class,
            idleSessions.getSessionCount() + active.size(),
            ByteSlice.of(content.getBuffer(), 0, content.size())));
  }
}
