package io.twoshape.postgres.controller;

import io.twoshape.core.driver.DatabaseDriver.GateQuery;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.work.WorkReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The driver's gates, as functions of every shard's report. */
public record ShardGates(List<ShardReport> reports) {
  public List<Gate> listGates(GateQuery query) {
    Transition transition = query.transition();
    Epoch to = query.to();
    if (to.sealed()) {
      return List.of(
          createGate(
              "copy-verified",
              "every shard's current copy has been verified",
              ShardGates::listCopyBlockers),
          createGate(
              "catalog",
              "the sites have equal schemas and roles, and a seal can end every session",
              ShardGates::listCutoverBlockers));
    }
    if (transition instanceof Transition.Advance && to.phase() == Phase.DUAL_SHAPE) {
      return List.of(
          createGate("conversion", "every row is converted", ShardGates::listConversionBlockers),
          createLockGate(Transitions.findChangingTable(to)));
    }
    if (transition instanceof Transition.Amend
        || transition instanceof Transition.DisableOldShape) {
      return List.of(createLockGate(Transitions.findChangingTable(to)));
    }
    if (transition instanceof Transition.Discard) {
      return listRemovalGates("discard", Transitions.findChangingTable(to).orElseThrow());
    }
    if (transition instanceof Transition.Cleanup cleanup) {
      return listRemovalGates(
          "cleanup", Transitions.selectCleanupTable(query.from(), cleanup.table()));
    }
    if (transition instanceof Transition.Advance && to.phase() == Phase.CONTRACT) {
      return List.of(
          createDependentsGate(
              "contract",
              blockers ->
                  query.force()
                      ? blockers.contract()
                      : Stream.concat(
                              blockers.contract().stream(), blockers.boundFunctions().stream())
                          .toList()),
          createLockGate(Transitions.findChangingTable(to)));
    }
    return List.of();
  }

  private List<Gate> listRemovalGates(String stepName, Table table) {
    return List.of(
        createDependentsGate(
            stepName, blockers -> blockers.discardByTableId().getOrDefault(table.id(), List.of())),
        createLockGate(Optional.of(table)));
  }

  private static List<String> listCopyBlockers(ShardReport report) {
    if (!report.work().progress().copyVerified()) {
      return describeShard(
          report,
          "the current copy of shard %s has not been verified; run 'migrate verify' unless one is running");
    }
    Stream<String> unverified =
        report.cutoverInspection().stream()
            .flatMap(inspection -> inspection.unverifiedTables().stream())
            .map(
                table ->
                    "table %s of shard %s must be compared again, after DDL, a server's restart, a stream error or a commit that the stream missed"
                        .formatted(table, report.shard().index()));
    return Stream.concat(report.work().mismatches().stream(), unverified).toList();
  }

  private static List<String> listCutoverBlockers(ShardReport report) {
    return report
        .cutoverInspection()
        .map(CutoverMonitor.Inspection::blockers)
        .orElseGet(
            () ->
                describeShard(report, "the catalogs of shard %s have not been compared recently"));
  }

  private static List<String> listConversionBlockers(ShardReport report) {
    Epoch epoch = report.epoch();
    WorkReport.Readiness readiness = report.work().readiness();
    String blocker =
        readiness.epoch() == epoch.number()
            ? readiness.blocker()
            : "the conversion has not reported yet";
    return blocker.isEmpty()
            || Transitions.findChangingTable(epoch).filter(Table::hasTwoReadableShapes).isEmpty()
        ? List.of()
        : List.of(report.shard().locateMessage(epoch.primarySite(), blocker));
  }

  private Gate createDependentsGate(
      String stepName, Function<BlockerMonitor.Blockers, List<String>> selector) {
    return createGate(
        "dependents",
        "nothing depends on what " + stepName + " removes",
        report ->
            report
                .dependents()
                .map(selector)
                .orElseGet(
                    () ->
                        describeShard(
                            report, "the catalog of shard %s has not been read recently")));
  }

  private Gate createLockGate(Optional<Table> lockedTable) {
    return createGate(
        "table-lock",
        "the table's lock is available",
        report -> lockedTable.map(table -> listLockBlockers(report, table.id())).orElse(List.of()));
  }

  private static List<String> listLockBlockers(ShardReport report, int tableId) {
    return report
        .lockBlockersByTableId()
        .map(blockers -> Stream.ofNullable(blockers.get(tableId)).toList())
        .orElseGet(() -> describeShard(report, "the locks of shard %s have not been read yet"));
  }

  private static List<String> describeShard(ShardReport report, String template) {
    return List.of(template.replace("%s", Integer.toString(report.shard().index())));
  }

  private Gate createGate(
      String name, String openReason, Function<ShardReport, List<String>> listBlockers) {
    List<String> blockers = reports.stream().map(listBlockers).flatMap(List::stream).toList();
    return blockers.isEmpty()
        ? new Gate(name, true, openReason)
        : new Gate(
            name,
            false,
            blockers.getFirst()
                + (blockers.size() == 1 ? "" : " (and " + (blockers.size() - 1) + " more)"));
  }
}
