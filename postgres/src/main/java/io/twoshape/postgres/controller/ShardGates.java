package io.twoshape.postgres.controller;

import io.twoshape.core.driver.DatabaseDriver.GateQuery;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.shape.RetiredColumns;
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
              ShardGates::listCutoverBlockers),
          createGate(
              "route",
              "every registered PgBouncer can follow a cutover",
              report -> listRouteBlockers(report, query.force())));
    }
    if (transition instanceof Transition.Advance && to.phase() == Phase.DUAL_SHAPE) {
      return List.of(
          createGate("conversion", "every row is converted", ShardGates::listConversionBlockers),
          createObjectGate(),
          createLockGate(Transitions.listChangingTables(to)));
    }
    if (transition instanceof Transition.DisableOldShape) {
      Optional<String> blocker = findDisableBlocker(to);
      if (blocker.isPresent()) {
        return List.of(new Gate("dependents", false, blocker.get()));
      }
    }
    if (transition instanceof Transition.Amend
        || transition instanceof Transition.DisableOldShape) {
      return List.of(createLockGate(Transitions.listChangingTables(to)));
    }
    if (transition instanceof Transition.Discard) {
      return listRemovalGates("discard", Transitions.listChangingTables(to));
    }
    if (transition instanceof Transition.Cleanup cleanup) {
      return listRemovalGates(
          "cleanup", Transitions.selectCleanupTables(query.from(), cleanup.table()));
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
          createObjectGate(),
          createLockGate(Transitions.listChangingTables(to)));
    }
    return List.of();
  }

  /** Returns why the plan of {@code epoch} rules out disabling its old shape. */
  public static Optional<String> findDisableBlocker(Epoch epoch) {
    return Transitions.listChangingTables(epoch).stream()
        .flatMap(table -> RetiredColumns.findDisableBlocker(table).stream())
        .findFirst();
  }

  private List<Gate> listRemovalGates(String stepName, List<Table> tables) {
    return List.of(
        createDependentsGate(
            stepName,
            blockers ->
                tables.stream()
                    .flatMap(
                        table ->
                            blockers
                                .discardByTableId()
                                .getOrDefault(table.id(), List.of())
                                .stream())
                    .toList()),
        createLockGate(tables));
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
    CutoverMonitor.Inspection inspection = report.cutoverInspection().orElse(null);
    if (inspection == null) {
      return describeShard(report, "the catalogs of shard %s have not been compared recently");
    }
    if (!inspection.isClear()) {
      return inspection.blockers();
    }
    // The preflight's heartbeat is newer than the inspection.
    if (report.isAuditPending()) {
      return List.of(
          CutoverMonitor.describePendingAudit(
              report.shard(), report.epoch().primarySite().getOther()));
    }
    return report
        .writerBlockers()
        .orElseGet(
            () -> describeShard(report, "the transactions of shard %s have not been read yet"));
  }

  private static List<String> listRouteBlockers(ShardReport report, boolean force) {
    return report
        .route()
        .map(route -> route.listGateBlockers(force))
        .orElseGet(
            () -> describeShard(report, "the PgBouncers of shard %s have not been read yet"));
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

  private Gate createObjectGate() {
    return createGate(
        "indexes",
        "the new shape's indexes and constraints are built",
        report -> {
          WorkReport.Readiness readiness = report.work().newObjects();
          return readiness.epoch() == report.epoch().number()
              ? Stream.of(readiness.blocker()).filter(blocker -> !blocker.isEmpty()).toList()
              : describeShard(report, "the indexes of shard %s have not been read yet");
        });
  }

  private Gate createDependentsGate(
      String stepName, Function<DependencyInspector.Blockers, List<String>> selector) {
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

  private Gate createLockGate(List<Table> tables) {
    return createGate(
        "table-lock", "the table's lock is available", report -> listLockBlockers(report, tables));
  }

  private static List<String> listLockBlockers(ShardReport report, List<Table> tables) {
    return report
        .lockBlockersByTableId()
        .map(
            blockers ->
                tables.stream()
                    .flatMap(table -> Stream.ofNullable(blockers.get(table.id())))
                    .toList())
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
