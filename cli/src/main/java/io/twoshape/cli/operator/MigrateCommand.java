package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.Terminal;
import io.twoshape.cli.rows.ProblemRowLister;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command.Advance;
import io.twoshape.orchestrator.api.Command.Amend;
import io.twoshape.orchestrator.api.Command.Cancel;
import io.twoshape.orchestrator.api.Command.Cleanup;
import io.twoshape.orchestrator.api.Command.Detach;
import io.twoshape.orchestrator.api.Command.DisableOldShape;
import io.twoshape.orchestrator.api.Command.Discard;
import io.twoshape.orchestrator.api.Command.EnableOldShape;
import io.twoshape.orchestrator.api.Command.Goal;
import io.twoshape.orchestrator.api.Command.Pause;
import io.twoshape.orchestrator.api.Command.Prioritize;
import io.twoshape.orchestrator.api.Command.Resume;
import io.twoshape.orchestrator.api.Command.Rollback;
import io.twoshape.orchestrator.api.Command.Start;
import io.twoshape.orchestrator.api.Command.Throttle;
import io.twoshape.orchestrator.api.Command.Verify;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.plan.Plan;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ConfigurationException;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twoshape migrate}. */
@Command(
    name = "migrate",
    description = "Run, steer and roll back a migration.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false, // TwoshapeCommand adds only the one that runs.
    footer =
        "%nClosing a command stops only contract, cleanup, discard and detach. 'migrate cancel' stops any step.")
public final class MigrateCommand {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Mixin DirectoryOption directory;

  @Command(name = "start", description = "Start the migration in PLAN: enter expand.")
  void startMigration(
      @Parameters(paramLabel = "PLAN", description = "The plan file.") Path planFile,
      @Option(
              names = "--allow-low-disk",
              description = "Start although a node has less free disk space than the estimate.")
          boolean allowLowDisk,
      @Mixin StepOptions step) {
    runGoal(
        new Start(planFile.toString(), Plan.loadTables(planFile).getFirst().text(), allowLowDisk),
        step,
        false);
  }

  @Command(
      name = "amend",
      description =
          "Replace the running plan's expressions or translator versions by those of PLAN, and derive the values again.")
  void amendPlan(
      @Parameters(paramLabel = "PLAN", description = "The plan file.") Path planFile,
      @Mixin StepOptions step) {
    runGoal(
        new Amend(planFile.toString(), Plan.loadTables(planFile).getFirst().text()), step, false);
  }

  @Command(name = "advance", description = "Move forward, waiting for each gate.")
  void advancePhase(
      @Option(
              names = "--to",
              paramLabel = "PHASE",
              description = "One of ${COMPLETION-CANDIDATES} (default: the next).")
          @Nullable Phase to,
      @Mixin ForceOptions force,
      @Mixin CutoverOptions cutover,
      @Option(
              names = "--accept-loss",
              description = "Let contract delete values that the new shape cannot reproduce.")
          boolean acceptLoss,
      @Mixin StepOptions step) {
    runGoal(
        new Advance(to, force.force, cutover.allowSaturated, acceptLoss, cutover.decideAt),
        step,
        force.isConfirmed());
  }

  @Command(
      name = "rollback",
      description = "Move backward, waiting for each gate. No data is lost.")
  void rollBackPhase(
      @Option(
              names = "--to",
              paramLabel = "PHASE",
              description = "An earlier phase, such as baseline (default: the previous).")
          @Nullable Phase to,
      @Mixin ForceOptions force,
      @Mixin CutoverOptions cutover,
      @Mixin StepOptions step) {
    runGoal(
        new Rollback(to, force.force, cutover.allowSaturated, cutover.decideAt),
        step,
        force.isConfirmed());
  }

  @Command(
      name = "status",
      description = "Show phase, progress, lag, throttling and what blocks the next step.")
  void printStatus(
      @Option(names = "--json", description = "Print JSON; with --watch, one object per line.")
          boolean json,
      @Option(names = "--watch", description = "Repeat every second.") boolean watch,
      @Option(names = "--shards", description = "Print one line for each shard instead.")
          boolean shards)
      throws IOException, InterruptedException {
    OperatorClient client = openSession().getClient();
    Function<Status, String> format = shards ? ShardText::formatShards : StatusText::formatStatus;
    if (!watch) {
      Status status = client.getStatus();
      System.out.print(json ? Json.formatIndented(status) + "\n" : format.apply(status));
      return;
    }

    String prefix = Terminal.findConsole().isPresent() ? CLEAR_SCREEN : "";
    while (!System.out.checkError()) {
      Status status = client.getStatus();
      System.out.println(
          json ? Json.MAPPER.writeValueAsString(status) : prefix + format.apply(status));
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  @Command(
      name = "clients",
      description = "List the app servers that use each shape, and when each was last seen.")
  void printAppServers(
      @Option(names = "--shape", paramLabel = "NAME", description = "List this shape only.")
          @Nullable String shape) {
    OperatorClient client = openSession().getClient();
    Status status = client.getStatus();
    List<ShapeUsage> usages =
        status.appServers().stream()
            .filter(usage -> shape == null || usage.shape().equals(shape))
            .toList();
    // An empty list for a misspelled name would report a shape in use as unused.
    if (shape != null
        && usages.isEmpty()
        && (status.migration() == null
            || status.migration().tables().stream()
                .noneMatch(table -> table.sourceShape().equals(shape)))
        && client.getEpoch().tables().stream()
            .noneMatch(table -> table.readableShapes().contains(shape))) {
      throw CommandException.forBadInput("no table has a shape " + shape + "; see 'table list'");
    }
    System.out.print(StatusText.formatAppServers(usages));
    System.err.println(
        "Counts are lower bounds: requests that were not yet reported, as before a node's crash, are missing. Only the shape-quiet gate shows that a shape is unused.");
  }

  @Command(
      name = "rows",
      description = "List the failed, lossy or unparsed rows as JSON Lines, with key and reason.")
  void printProblemRows(@Mixin ProblemRowLister lister) {
    lister.printRows(directory);
  }

  @Command(name = "history", description = "Show who did what, and when.")
  void printHistory(@Option(names = "--json", description = "Print JSON.") boolean json) {
    List<HistoryEntry> history = openSession().getClient().getHistory();
    System.out.print(
        json ? Json.formatIndented(history) + "\n" : StatusText.formatHistory(history));
  }

  @Command(
      name = "pause",
      description =
          "Stop backfill, verification, purge, new site copies and the command that is waiting at a gate.")
  void pauseWork() {
    openSession().runCommand(new Pause());
  }

  @Command(name = "resume", description = "Continue paused work.")
  void resumeWork() {
    openSession().runCommand(new Resume());
  }

  @Command(
      name = "throttle",
      description = "Cap the rows per second that backfill or purge rewrites.")
  void throttleWork(
      @Parameters(
              paramLabel = "ROWS_PER_SECOND",
              description = "The cap over all shards; 0 removes it.")
          long rowsPerSecond) {
    ConfigurationException.requireRange("ROWS_PER_SECOND", rowsPerSecond, 0, 1_000_000_000);
    openSession().runCommand(new Throttle(rowsPerSecond));
  }

  @Command(
      name = "prioritize",
      description = "Choose whether background work slows down to protect request latency.")
  void prioritizeWork(
      @Parameters(
              paramLabel = "latency|speed",
              description =
                  "With speed, work keeps half of each node's cores. A new cluster has latency.")
          WorkPriority priority) {
    openSession().runCommand(new Prioritize(priority));
  }

  @Command(
      name = "cancel",
      description = "Drop the command that is waiting at a gate. Steps already taken stay.")
  void cancelGoal(
      @Option(
              names = "--request",
              paramLabel = "ID",
              description =
                  "Cancel only this request, which a command of unknown outcome has printed.")
          @Nullable String requestId) {
    openSession().runCommand(new Cancel(requestId));
  }

  @Command(
      name = "verify",
      description = "Check that every row's shapes agree and that the sites are equal.")
  void verifyRows() {
    openSession().runCommand(new Verify());
  }

  @Command(
      name = "recopy",
      description =
          "PostgreSQL: empty each standby database whose copy is abandoned, copy it again, and verify it.")
  void recopyStandby(@Mixin StandbyRecopier recopier) {
    recopier.recopyShards(directory);
  }

  @Command(
      name = "move-slot",
      description =
          "PostgreSQL: move a consumer's logical slot to the primary, and print its position there.")
  void moveSlot(@Mixin SlotMoveOptions options) throws InterruptedException {
    options.moveSlot(directory);
  }

  @Command(
      name = "detach",
      description =
          "End the stream to the standby site, which can then be switched off, or is lost.")
  void detachSite(
      @Option(
              names = {"-y", "--yes"},
              description = "Skip the confirmation that a running site move needs.")
          boolean yes,
      @Option(
              names = "--accept-loss",
              description =
                  "Give up a standby that may have writes which a restored primary has lost.")
          boolean acceptLoss,
      @Mixin StepOptions step) {
    Status status = openSession().getClient().getStatus();
    boolean abandonsMove =
        status.migration() != null
            && status.migration().targetSite() != null
            && status.phase() != Phase.BASELINE
            && status.phase() != Phase.CONTRACT;
    Detach detach = new Detach(abandonsMove, acceptLoss);
    if (abandonsMove && !step.dryRun) {
      Confirmation.confirmDetach(status, yes);
      // The prompt has named the site that stays primary.
      openSession().runCommand(detach, status.epoch(), step.timeout);
    } else {
      runGoal(detach, step, false);
    }
  }

  @Command(name = "discard", description = "After a rollback to baseline, delete the new shape.")
  void discardShape(
      @Option(
              names = "--table",
              paramLabel = "NAME",
              description =
                  "The table (default: the one whose rolled-back migration started last).")
          @Nullable String table,
      @Mixin ForceOptions force,
      @Mixin StepOptions step) {
    runGoal(new Discard(force.force, table), step, force.isConfirmed());
  }

  @Command(
      name = "disable-old-shape",
      description = "Refuse the old shape as contract would, but keep its values up to date.")
  void disableOldShape(
      @Option(names = "--force", description = "Skip the wait for the old shape's traffic to end.")
          boolean force,
      @Mixin StepOptions step) {
    runGoal(new DisableOldShape(force), step, false);
    if (!step.dryRun) {
      ClusterConfig config = ClusterDirectory.open(directory.getPath()).getConfig();
      DriverProvider.loadProvider(config)
          .listDisableWarnings(config, openSession().getClient().getEpochRecord())
          .forEach(System.err::println);
    }
  }

  @Command(name = "enable-old-shape", description = "Serve a disabled old shape again.")
  void enableOldShape(@Mixin StepOptions step) {
    runGoal(new EnableOldShape(), step, false);
  }

  @Command(
      name = "cleanup",
      description = "After contract, remove the retired columns and the view from PostgreSQL.")
  void cleanUpTable(
      @Option(
              names = "--table",
              paramLabel = "NAME",
              description = "The table (default: the last contracted one that is not cleaned up).")
          @Nullable String table,
      @Option(
              names = {"-y", "--yes"},
              description = "Skip confirmation.")
          boolean yes,
      @Option(
              names = "--force",
              description = "Confirm, and skip the wait for the old shape's reads to end.")
          boolean force,
      @Mixin StepOptions step) {
    ControlSession session = openSession();
    Cleanup requested = new Cleanup(table, force);
    if (step.dryRun) {
      session.previewCommand(requested);
    } else {
      new CleanupRunner(session, ClusterDirectory.open(directory.getPath()).getConfig())
          .runCleanup(requested, yes || force, step.timeout);
    }
  }

  private ControlSession openSession() {
    return new ControlSession(directory.getPath());
  }

  private void runGoal(Goal goal, StepOptions step, boolean confirmed) {
    ControlSession session = openSession();
    if (step.dryRun) {
      session.previewCommand(goal);
      return;
    }

    Status status = session.getClient().getStatus();
    Status.MigrationInfo migration = status.migration();
    if (migration != null && entersContract(goal, status.phase())) {
      Confirmation.confirmContract(
          status,
          migration,
          DriverProvider.loadProvider(ClusterDirectory.open(directory.getPath()).getConfig()),
          confirmed);
    } else if (goal instanceof Discard) {
      // The discarded shape may belong to another table than the latest migration's.
      Confirmation.confirmDiscard(session.planSteps(goal).getFirst(), confirmed);
    }
    // The epoch pins these commands to the state that the operator confirmed, or did not have to.
    boolean pinned = goal instanceof Advance || goal instanceof Discard || goal instanceof Amend;
    session.runCommand(goal, pinned ? status.epoch() : CommandRequest.ANY_EPOCH, step.timeout);
  }

  private static boolean entersContract(Goal goal, Phase current) {
    return goal instanceof Advance advance
        && current != Phase.BASELINE
        && current != Phase.CONTRACT
        && (advance.to() == null ? current == Phase.SITE_CUTOVER : advance.to() == Phase.CONTRACT);
  }
}
