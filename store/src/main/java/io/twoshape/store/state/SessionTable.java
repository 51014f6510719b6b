package io.twoshape.store.state;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.rpc.message.Result;
import io.twoshape.rpc.message.SessionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  public record SessionImage(SessionId id, long completedBelow, Map<Long, Answer> answers) {}

  /** The stored answer to one write. */
  public record Answer(long fingerprint, Result result) {
    int estimateBytes() {
      return ENTRY_BYTES
          + (result instanceof Result.Refused refused ? 3 * refused.message().length() : 0);
    }
  }

  static final int ENTRY_BYTES = 32;

  /** An eviction frees a tenth of the table, so it can pass over three tenths. */
  private static final int EVICTION_CANDIDATE_FACTOR = 4;

  private final Map<SessionId, Session> sessions = new LinkedHashMap<>();
  private long useCount;
  private long watermark;
  private long estimatedBytes;

  SessionTable(Image image) {
    watermark = image.watermark;
    for (SessionImage stored : image.sessions) {
      Session session = new Session();
      session.setLastUse(++useCount);
      session.completeBelow(stored.completedBelow);
      stored.answers.forEach(session::addAnswer);
      sessions.put(stored.id, session);
      estimatedBytes += session.estimateBytes();
    }
  }

  /**
   * Returns the final answer to a write, or null if that write has provably not been applied or
   * refused.
   */
  public @Nullable Result findResult(SessionId id, long sequence, long fingerprint) {
    Session session = sessions.get(id);
    if (session == null
        ? id.createdMillis() <= watermark
        : sequence < session.getCompletedBelow()) {
      return new Result.Refused(
          ErrorCode.OUTCOME_UNKNOWN,
          "the request id has expired; read the row to learn whether the write applied",
          watermark);
    }
    Answer answer = session == null ? null : session.findAnswer(sequence);
    if (answer == null) {
      return null;
    }
    return answer.fingerprint == fingerprint
        ? answer.result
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

  public List<SessionId> listSessionsCreatedAfter(long timeMillis) {
    return sessions.keySet().stream().filter(id -> id.createdMillis() > timeMillis).toList();
  }

  /**
   * Returns sessions that together hold at least {@code bytes}: among the least recently used,
   * those with the earliest dates, which raise the watermark least.
   */
  public List<SessionId> selectOldestSessions(long bytes) {
    List<SessionId> candidates =
        selectPrefix(
            streamByLastUse().map(Map.Entry::getKey).toList(), EVICTION_CANDIDATE_FACTOR * bytes);
    candidates.sort(Comparator.comparingLong(SessionId::createdMillis));
    return selectPrefix(candidates, bytes);
  }

  private List<SessionId> selectPrefix(Iterable<SessionId> ids, long bytes) {
    List<SessionId> prefix = new ArrayList<>();
    long prefixBytes = 0;
    for (var iterator = ids.iterator(); iterator.hasNext() && prefixBytes < bytes; ) {
      prefix.add(iterator.next());
      prefixBytes += Objects.requireNonNull(sessions.get(prefix.getLast())).estimateBytes();
    }
    return prefix;
  }

  private Stream<Map.Entry<SessionId, Session>> streamByLastUse() {
    return sessions.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getValue().getLastUse()));
  }

  void addReceipt(Change.Receipt receipt) {
    Session session = sessions.get(receipt.session());
    if (session == null) {
      session = new Session();
      sessions.put(receipt.session(), session);
    } else {
      estimatedBytes -= session.estimateBytes();
    }
    session.setLastUse(++useCount);
    session.completeBelow(receipt.completedBelow());
    session.addAnswer(receipt.sequence(), new Answer(receipt.fingerprint(), receipt.result()));
    estimatedBytes += session.estimateBytes();
  }

  void expireSessions(List<SessionId> ids) {
    for (SessionId id : ids) {
      estimatedBytes -= Objects.requireNonNull(sessions.remove(id)).estimateBytes();
      watermark = Math.max(watermark, id.createdMillis());
    }
  }

  Image createImage() {
    return new Image(
        watermark,
        streamByLastUse()
            .map(
                entry ->
                    new SessionImage(
                        entry.getKey(),
                        entry.getValue().getCompletedBelow(),
                        entry.getValue().copyAnswers()))
            .toList());
  }
}
