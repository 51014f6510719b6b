package io.twoshape.store.state;

import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.message.Result;
import io.twoshape.rpc.message.SessionId;
import io.twoshape.store.state.SessionTable.Answer;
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

  private boolean hasInlineAnswer;

  /** Storing a reference would make the collector scan this session's card after every write. */
  private boolean inlineAtSiteA;

  private long inlineSequence;
  private long inlineFingerprint;
  private long inlineVersion;
  private long inlineEpoch;

  /** Null instead of empty. */
  private @Nullable NavigableMap<Long, Answer> otherAnswers;

  static Session fromImage(SessionImage image) {
    Session session = new Session();
    session.completeBelow(image.completedBelow());
    image.answers().forEach(session::addAnswer);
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

  @Nullable Answer findAnswer(long sequence) {
    if (hasInlineAnswer && sequence == inlineSequence) {
      return createInlineAnswer();
    }
    return otherAnswers == null ? null : otherAnswers.get(sequence);
  }

  SessionImage createImage(SessionId id) {
    NavigableMap<Long, Answer> answers =
        otherAnswers == null ? new TreeMap<>() : new TreeMap<>(otherAnswers);
    if (hasInlineAnswer) {
      answers.put(inlineSequence, createInlineAnswer());
    }
    return new SessionImage(id, completedBelow, answers);
  }

  /** Drops the answers below {@code sequence}, which the client has received. */
  void completeBelow(long sequence) {
    completedBelow = Math.max(completedBelow, sequence);
    if (hasInlineAnswer && inlineSequence < completedBelow) {
      estimatedBytes -= SessionTable.ENTRY_BYTES;
      hasInlineAnswer = false;
    }
    while (otherAnswers != null && otherAnswers.firstKey() < completedBelow) {
      estimatedBytes -= otherAnswers.pollFirstEntry().getValue().estimateBytes();
      otherAnswers = otherAnswers.isEmpty() ? null : otherAnswers;
    }
  }

  /** Stores the answer of a {@code sequence} that has none, unless the client has completed it. */
  void addAnswer(long sequence, Answer answer) {
    if (sequence < completedBelow) {
      return;
    }
    estimatedBytes += answer.estimateBytes();
    if (!hasInlineAnswer && answer.result() instanceof Result.Written written) {
      hasInlineAnswer = true;
      inlineAtSiteA = written.site() == Site.A;
      inlineSequence = sequence;
      inlineFingerprint = answer.fingerprint();
      inlineVersion = written.version();
      inlineEpoch = written.epoch();
    } else {
      otherAnswers = otherAnswers == null ? new TreeMap<>() : otherAnswers;
      otherAnswers.put(sequence, answer);
    }
  }

  private Answer createInlineAnswer() {
    Site site = inlineAtSiteA ? Site.A : Site.B;
    return new Answer(inlineFingerprint, new Result.Written(inlineVersion, inlineEpoch, site));
  }
}
