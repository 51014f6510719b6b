package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.Append;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.Entry;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogTimelines;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps logs of different {@link LogTimelines} apart (journal/abandoned-standby-log.md). */
final class TimelineGuard {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineGuard.class);

  /** No poll of {@link Recovery} has this id. */
  private static final long POLL_ID = 0;

  private final Replica replica;
  private final GroupLog log;
  private LogTimelines leaderTimelines = LogTimelines.NONE;
  private @Nullable Append deferredAppend;
  private int deferredSenderId;
  private boolean committedSinceStart;
  private boolean abandoned;
  private boolean abandonmentLogged;

  TimelineGuard(Replica replica, GroupLog log) {
    this.replica = replica;
    this.log = log;
  }

  /** Returns a new leader's first entry. */
  Entry createFirstEntry() {
    long term = replica.getTerm();
    if (committedSinceStart || log.getLastIndex() <= 1) {
      return Entry.createNoOp(term);
    }
    Configuration last = log.getLastConfiguration();
    var start =
        new LogTimelines.Start(
            new LogPosition(term, log.getLastIndex() + 1),
            replica.node.loop.getRandom().nextLong(1, Long.MAX_VALUE));
    return Entry.createChange(term, last.withTimelines(last.timelines().addStart(start)));
  }

  /** A running leader has committed an entry of its term, and with it any timeline that was due. */
  void onTermCommitted() {
    committedSinceStart = true;
  }

  /** Returns whether the last leader heard from lacks entries that this replica has committed. */
  boolean isAbandoned() {
    return abandoned;
  }

  /**
   * Returns whether the log can follow the sender's. If the sender's timelines are unknown, it asks
   * for them, and delivers {@code append} again once they arrive.
   */
  boolean acceptsAppend(int senderId, Append append) {
    if (append.timelineId() == getOwnTimelines().getLastId()) {
      abandoned = false;
      return true;
    }
    // A deposed leader also lacks committed entries, and must be told of the later term.
    if (append.term() < replica.getTerm()) {
      return true;
    }
    if (append.timelineId() != leaderTimelines.getLastId()) {
      deferredAppend = append;
      deferredSenderId = senderId;
      replica.node.send(senderId, new RaftMessage.RecoveryQuery(replica.groupId, POLL_ID));
      return false;
    }
    abandoned =
        lacksCommittedTimeline(leaderTimelines)
            || leaderTimelines
                .findFirstMissingFrom(getOwnTimelines())
                .filter(start -> start.position().index() <= replica.applier.getCommitIndex())
                .isPresent();
    if (abandoned && !abandonmentLogged) {
      abandonmentLogged = true;
      LOG.warn(
          "group {} was restored from a backup: its leader, node {}, lacks entries that this node has committed",
          replica.groupId,
          senderId);
    }
    return !abandoned;
  }

  void onReply(int senderId, RaftMessage.RecoveryReply reply) {
    LogTimelines received = reply.log().configuration().timelines();
    Append append = deferredAppend;
    if (append != null
        && senderId == deferredSenderId
        && received.getLastId() == append.timelineId()) {
      deferredAppend = null;
      leaderTimelines = received;
      replica.onMessage(senderId, append);
    }
  }

  /** Returns the highest term of which the sender of an accepted append can share an entry. */
  long findSharedTermMax(Append append) {
    LogTimelines own = getOwnTimelines();
    if (append.timelineId() == own.getLastId()) {
      return Long.MAX_VALUE;
    }
    return Stream.of(
            own.findFirstMissingFrom(leaderTimelines), leaderTimelines.findFirstMissingFrom(own))
        .flatMap(Optional::stream)
        .mapToLong(start -> start.position().term() - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** If so, a log with {@code timelines} is behind this one, whatever its terms are. */
  boolean lacksCommittedTimeline(LogTimelines timelines) {
    return log.getConfiguration(replica.applier.getCommitIndex())
        .timelines()
        .findFirstMissingFrom(timelines)
        .isPresent();
  }

  private LogTimelines getOwnTimelines() {
    return log.getLastConfiguration().timelines();
  }
}
