package io.twoshape.checker;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.format.History;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.checker.model.TableModel;
import io.twoshape.checker.report.Counter;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.checker.row.RowChecker;
import io.twoshape.checker.row.RowHistory;
import io.twoshape.checker.timeline.FenceChecker;
import io.twoshape.checker.timeline.SiteChecker;
import io.twoshape.checker.timeline.Timeline;
import io.twoshape.core.row.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Loads and checks the keys of one partition whose hash is {@code passIndex} modulo {@code
 * passCount}.
 */
final class PartitionPass {
  private final History history;
  private final Timeline timeline;
  private final FindingCollector findings;
  private final long pauseLimitMicros;
  private final FenceChecker fenceChecker;
  private final SiteChecker siteChecker;
  private final RowChecker rowChecker;
  private final Evidence evidence = new Evidence();

  PartitionPass(
      History history,
      Timeline timeline,
      SiteChecker siteChecker,
      FindingCollector findings,
      CheckOptions options) {
    this.siteChecker = siteChecker;
    this.history = history;
    this.timeline = timeline;
    this.findings = findings;
    pauseLimitMicros = TimeUnit.MICROSECONDS.convert(options.pauseLimit());
    fenceChecker = new FenceChecker(timeline, findings);
    rowChecker = new RowChecker(timeline, findings, options.searchStateCountMax());
  }

  Evidence checkKeys(int partition, int passIndex, int passCount) throws IOException {
    Map<TableModel, Map<String, List<EncodedEvent>>> entriesByTable = new LinkedHashMap<>();
    history.readPartition(
        partition,
        (key, entry) -> {
          if ((History.hashKey(key) >>> 32) % passCount == passIndex) {
            entriesByTable
                .computeIfAbsent(entry.shape().getTable(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(key, _ -> new ArrayList<>(2))
                .add(entry);
          }
        });
    entriesByTable.forEach(
        (table, entriesByKey) -> {
          List<Event.Audit> audits =
              history.getAuditsById().values().stream()
                  .filter(audit -> audit.table().equals(table.getName()))
                  .toList();
          entriesByKey.forEach((key, entries) -> checkKey(table, key, entries, audits));
        });
    return evidence;
  }

  private void checkKey(
      TableModel table, String key, List<EncodedEvent> entries, List<Event.Audit> audits) {
    evidence.countEvent(Counter.KEYS);
    RowHistory row = new RowHistory();
    List<Event.Audit> auditsWithoutRow = new ArrayList<>(audits);
    for (EncodedEvent entry : entries) {
      switch (entry) {
        case EncodedEvent.Observation read -> {
          evidence.countEvent(Counter.READS);
          addObservation(row, read);
        }
        case EncodedEvent.Write write -> {
          checkWrite(key, write);
          row.addWrite(write);
        }
        case EncodedEvent.Load load -> {
          evidence.countEvent(Counter.LOADED_ROWS);
          row.addLoad(load);
        }
        case EncodedEvent.AuditRow auditRow -> addAuditRow(key, row, auditRow, auditsWithoutRow);
        case EncodedEvent.RefusedRead read -> fenceChecker.checkRefusedRead(key, read);
      }
    }
    for (Event.Audit audit : auditsWithoutRow) {
      addAuditResult(row, audit, Mutation.ABSENT, 0);
    }
    rowChecker.checkRow(table, key, row);
  }

  private void addAuditRow(
      String key,
      RowHistory row,
      EncodedEvent.AuditRow auditRow,
      List<Event.Audit> auditsWithoutRow) {
    Event.Audit audit = history.getAuditsById().get(auditRow.auditId());
    if (audit == null || !getShape(audit).equals(auditRow.shape())) {
      findings.addUndecided(
          List.of(Promise.P1),
          "audit "
              + auditRow.auditId()
              + " has rows in shape "
              + auditRow.shape()
              + " but no event that completes that scan");
      return;
    }
    evidence.countEvent(Counter.AUDITED_ROWS);
    if (!auditsWithoutRow.remove(audit)) {
      findings.addViolation(
          Violation.Kind.EXTRA_ROW,
          List.of(Promise.P2),
          auditRow.shape().getTable().describeRow(key)
              + ": audit "
              + audit.auditId()
              + " returned the row twice");
    }
    addAuditResult(row, audit, auditRow.version(), auditRow.digest());
  }

  private void addAuditResult(RowHistory row, Event.Audit audit, long version, long digest) {
    addObservation(
        row,
        new EncodedEvent.Observation(
            EncodedEvent.Observation.Source.AUDIT,
            getShape(audit),
            audit.auditId(),
            audit.sentMicros(),
            audit.completedMicros(),
            version,
            digest));
  }

  private ShapeModel getShape(Event.Audit audit) {
    return history.getModel().getShape(audit.table(), audit.shape());
  }

  private void addObservation(RowHistory row, EncodedEvent.Observation observation) {
    row.addObservation(observation);
    if (timeline.getRollbacks().overlapsInterval(Long.MIN_VALUE, observation.sentMicros())) {
      evidence.countEvent(Counter.READS_AFTER_ROLLBACK);
    }
  }

  private void checkWrite(String key, EncodedEvent.Write write) {
    evidence.countEvent(Counter.WRITES);
    switch (write.outcome()) {
      case Outcome.Acknowledged reply -> {
        evidence.countEvent(Counter.ACKNOWLEDGED_WRITES);
        if (timeline.getBackfills().overlapsInterval(write.sentMicros(), write.completedMicros())) {
          evidence.countEvent(Counter.BACKFILL_WRITES);
        }
        if (reply.hasEpoch()) {
          fenceChecker.checkWrite(key, write, reply);
        } else {
          siteChecker.checkWrite(key, write, reply.site());
        }
      }
      case Outcome.Refused refusal ->
          evidence.addValue(
              Counter.FENCED_WRITES, FenceChecker.isFenceRefusal(refusal.code()) ? 1 : 0);
      case Outcome.Unanswered _ -> evidence.countEvent(Counter.UNANSWERED_WRITES);
    }
    checkPause(key, write);
  }

  private void checkPause(String key, EncodedEvent.Write write) {
    long pauseEndMicros = write.completedMicros() - write.resolutionDelayMicros();
    long intendedMicros = Math.min(write.sentMicros(), pauseEndMicros - write.pauseMicros());
    if (write.pauseMicros() == EncodedEvent.Write.FROZEN
        || !timeline.getCutovers().overlapsInterval(intendedMicros, pauseEndMicros)) {
      return;
    }
    // A probe goes to one node and is never retried, so its timeout says nothing about the pause.
    if (write.probe() != null) {
      return;
    }
    evidence.countEvent(Counter.SWITCH_WRITES);
    evidence.addValue(Counter.WORST_PAUSE_MICROS, write.pauseMicros());
    if (write.pauseMicros() > pauseLimitMicros) {
      findings.addViolation(
          Violation.Kind.LONG_PAUSE,
          List.of(Promise.P5),
          "%s: %s overlapped a cutover and took %d us from its intended send; the limit is %d us"
              .formatted(
                  write.shape().getTable().describeRow(key),
                  write.describeOperation(),
                  write.pauseMicros(),
                  pauseLimitMicros));
    }
  }
}
