package io.twoshape.checker.history;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/**
 * The losses that one promotion named. The lost site's history continued past the survivor's, and
 * the checker judges what remains without that branch. So a lost write that the promotion did not
 * name, and a named one that returns, are still violations.
 *
 * @param baseEpoch the epoch from which {@code promotedEpoch} continues
 * @param shards for each shard, what the survivor had
 * @param fencedMicros the time from which the lost site was stopped or fenced
 */
public record LostBranch(
    Site lostSite,
    long baseEpoch,
    Epoch promotedEpoch,
    List<SurvivingShard> shards,
    ToIntFunction<String> shardOfKey,
    long fencedMicros) {
  /** A shard's last surviving commit, and whether the promotion named later writes as lost. */
  public record SurvivingShard(long epoch, long position, boolean mayLoseWrites) {}

  /** Returns the writes of {@code events} that were acknowledged and are lost. */
  public List<Event.Write> listLostWrites(List<Event> events) {
    return events.stream()
        .filter(Event.Write.class::isInstance)
        .map(Event.Write.class::cast)
        .filter(this::isLost)
        .toList();
  }

  /**
   * Returns {@code events} without the lost writes and steps, and the answers that may show them.
   */
  public List<Event> removeFrom(List<Event> events) {
    Divergence divergence = new Divergence(events);
    Set<Integer> lostAuditIds = new HashSet<>();
    for (Event event : events) {
      if (event instanceof Event.Audit audit
          && audit.sentMicros() <= fencedMicros
          && (audit.completedMicros() >= divergence.firstMicros || hasLostRow(events, audit))) {
        lostAuditIds.add(audit.auditId());
      }
    }
    return events.stream()
        .filter(
            event ->
                !switch (event) {
                  case Event.Write write -> isLost(write) || divergence.isLostRefusal(write);
                  case Event.Read read ->
                      divergence.isLostAnswer(
                          read.key(), read.version(), read.sentMicros(), read.completedMicros());
                  case Event.Step step -> isAfter(step, baseEpoch);
                  case Event.Audit audit -> lostAuditIds.contains(audit.auditId());
                  case Event.AuditRow row -> lostAuditIds.contains(row.auditId());
                  case Event.Load _, Event.RefusedRead _ -> false;
                })
        .toList();
  }

  private boolean hasLostRow(List<Event> events, Event.Audit audit) {
    return events.stream()
        .anyMatch(
            event ->
                event instanceof Event.AuditRow row
                    && row.auditId() == audit.auditId()
                    && isLostVersion(row.key(), row.version()));
  }

  private boolean isLost(Event.Write write) {
    return write.outcome() instanceof Outcome.Acknowledged reply
        && reply.site() == lostSite
        && write.sentMicros() <= fencedMicros
        && isLostVersion(write.mutation().key(), reply.version());
  }

  private boolean isLostVersion(String key, long version) {
    SurvivingShard shard = getShard(key);
    return shard.mayLoseWrites() && version > shard.position() && version < getFirstVersion();
  }

  private boolean isAfter(Event.Step step, long epoch) {
    return step.after().number() > epoch && step.after().number() < promotedEpoch.number();
  }

  private long getFirstVersion() {
    return Promotions.computeFirstVersion(promotedEpoch.promotions().getLastId());
  }

  private SurvivingShard getShard(String key) {
    return shards.get(shardOfKey.applyAsInt(key));
  }

  /** For each row, the earliest time at which the lost site can have differed from the survivor. */
  private final class Divergence {
    private final Map<String, Long> microsByKey = new HashMap<>();
    private final long[] microsByShard = new long[shards.size()];
    private final long firstMicros;

    Divergence(List<Event> events) {
      Arrays.fill(microsByShard, Long.MAX_VALUE);
      for (Event event : events) {
        if (event instanceof Event.Write write && (isLost(write) || isUnansweredDelete(write))) {
          microsByKey.merge(write.mutation().key(), write.sentMicros(), Math::min);
        } else if (event instanceof Event.Step step) {
          addStep(step);
        }
      }
      firstMicros =
          LongStream.concat(
                  Arrays.stream(microsByShard),
                  microsByKey.values().stream().mapToLong(Long::longValue))
              .min()
              .orElseThrow();
    }

    /** A site that is only cut off also serves outdated rows, until it is fenced. */
    private void addStep(Event.Step step) {
      for (int index = 0; index < shards.size(); index++) {
        SurvivingShard shard = shards.get(index);
        if (shard.mayLoseWrites()
            && (isAfter(step, shard.epoch()) || step.after().number() == promotedEpoch.number())) {
          microsByShard[index] = Math.min(microsByShard[index], step.sentMicros());
        }
      }
    }

    /** A missing row has no version that would show which history deleted it. */
    private boolean isUnansweredDelete(Event.Write write) {
      return write.outcome() instanceof Outcome.Unanswered
          && write.mutation().kind() == Mutation.Kind.DELETE
          && getShard(write.mutation().key()).mayLoseWrites();
    }

    boolean isLostRefusal(Event.Write write) {
      return write.outcome() instanceof Outcome.Refused refusal
          && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.VERSION_MISMATCH)
          && isLostAnswer(
              write.mutation().key(),
              refusal.actualVersion(),
              write.sentMicros(),
              write.completedMicros());
    }

    boolean isLostAnswer(String key, long version, long sentMicros, long completedMicros) {
      long divergedMicros =
          Math.min(
              microsByKey.getOrDefault(key, Long.MAX_VALUE),
              microsByShard[shardOfKey.applyAsInt(key)]);
      return sentMicros <= fencedMicros
          && version < getFirstVersion()
          && (completedMicros >= divergedMicros || isLostVersion(key, version));
    }
  }
}
