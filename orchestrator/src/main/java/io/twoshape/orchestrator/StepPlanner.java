package io.twoshape.orchestrator;

import com.google.common.base.Ascii;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.IllegalTransitionException;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.input.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a goal into transitions. Methods throw {@link IllegalTransitionException} for an illegal
 * goal, and the plan's input exception for an invalid plan.
 */
final class StepPlanner {
  /** Every shard logs each epoch, and every client may fetch it. */
  private static final int EPOCH_BYTES_MAX = 1 << 20;

  private static final int REASON_LENGTH_MAX = 8192;
  private static final Logger LOG = LoggerFactory.getLogger(StepPlanner.class);

  private final ControlState state;

  private final List<Table> catalogTables;

  StepPlanner(ControlState state) {
    this(state, state.getCatalogTables());
  }

  /** A plan applies to {@code catalogTables} or, without any, to its table in the epoch. */
  StepPlanner(ControlState state, List<Table> catalogTables) {
    this.state = state;
    this.catalogTables = catalogTables;
  }

  /**
   * Runs {@code action}, which changes nothing, and maps any exception to {@code onRefused}. One
   * that escaped would stop every leader that gets the request or inherits the goal.
   */
  static <T> T catchRefusal(Supplier<T> action, Function<CommandResult.Refused, T> onRefused) {
    try {
      return action.get();
    } catch (IllegalTransitionException | CommandRefusedException | InvalidInputException e) {
      return onRefused.apply(
          createRefusal(String.valueOf(e.getMessage()), e instanceof InvalidInputException));
    } catch (RuntimeException e) {
      LOG.error("a command could not be planned", e);
      return onRefused.apply(createRefusal("the command could not be planned: " + e, false));
    }
  }

  /** The control log stores the reason, which may quote the request. */
  private static CommandResult.Refused createRefusal(String reason, boolean badInput) {
    return new CommandResult.Refused(Ascii.truncate(reason, REASON_LENGTH_MAX, "..."), badInput);
  }

  /** Names the target phase, so that the goal keeps its meaning as the phase changes. */
  Command.Goal resolveTarget(Command.Goal command) {
    Epoch epoch = state.getEpoch();
    return switch (command) {
      case Command.Advance advance when advance.to() == null ->
          advance.withTarget(Transitions.getNextPhase(epoch));
      case Command.Rollback rollback when rollback.to() == null ->
          rollback.withTarget(Transitions.getPreviousPhase(epoch));
      default -> command;
    };
  }

  /** Returns the steps from the current epoch to the goal; none if it is already reached. */
  List<Step> planSteps(Command.Goal command) {
    Epoch epoch = state.getEpoch();
    Change.Scope scope = state.getScope();
    boolean movesSite = scope != null && scope.targetSite() != null;
    return switch (resolveTarget(command)) {
      case Command.Start start ->
          List.of(checkSize(planExpand(Plan.parseTables(start.fileName(), start.planText()))));
      case Command.Amend amend ->
          List.of(
              checkSize(
                  planAmendment(Plan.parseTables(amend.fileName(), amend.planText()), epoch)));
      case Command.Advance advance ->
          planPath(
              new Transition.Advance(movesSite, advance.acceptLoss()),
              Objects.requireNonNull(advance.to()));
      case Command.Rollback rollback ->
          planPath(
              new Transition.Rollback(movesSite, scope != null && scope.replicatedBefore()),
              Objects.requireNonNull(rollback.to()));
      case Command.Detach detach
          when movesSite && Transitions.isMigrating(epoch) && !detach.abandonMove() ->
          throw new IllegalTransitionException(
              epoch,
              "the cutover and its rollback need the standby site until contract; to give them up, pass --yes (abandon_move in the HTTP API)");
      case Command.Detach _ -> List.of(new Step(new Transition.Detach(), epoch));
      case Command.Discard discard ->
          List.of(new Step(new Transition.Discard(discard.table()), epoch));
      case Command.DisableOldShape _ -> List.of(new Step(new Transition.DisableOldShape(), epoch));
      case Command.EnableOldShape _ -> List.of(new Step(new Transition.EnableOldShape(), epoch));
      case Command.Cleanup cleanup ->
          List.of(new Step(new Transition.Cleanup(cleanup.table()), getEpochAfterPurge()));
      case Command.CreateTables create -> {
        List<Table> tables = SchemaFile.parse(create.fileName(), create.schemaText());
        yield List.of(checkSize(new Step(new Transition.CreateTables(tables), epoch)));
      }
    };
  }

  /** A step that follows this epoch has the gate "purge", which waits for it. */
  private Epoch getEpochAfterPurge() {
    return Transitions.getEpochAfterPurge(state.getEpoch());
  }

  private Step planExpand(List<Plan> plans) {
    Plan plan = plans.getFirst();
    Epoch from = getEpochAfterPurge();
    Transitions.requireIdle(from);
    boolean movesSite = plan.targetSite() == from.primarySite().getOther();
    if (!movesSite && plan.operations().isEmpty()) {
      throw new IllegalTransitionException(
          from,
          "site " + from.primarySite() + " is already primary, and the plan has no operations");
    }
    return new Step(
        new Transition.Expand(attachPlans(plans, catalogTables, from), movesSite), from);
  }

  static List<Table> attachPlans(List<Plan> plans, List<Table> catalogTables, Epoch from) {
    if (catalogTables.isEmpty()) {
      Plan plan = Plan.requireOneTable(plans);
      return List.of(plan.attach(plan.selectTable(from.tables()), from.number() + 1));
    }
    return plans.stream()
        .map(plan -> plan.attach(plan.selectTable(catalogTables), from.number() + 1))
        .toList();
  }

  static Step planAmendment(List<Plan> plans, Epoch from) {
    Transitions.requireMigrating(from);
    return new Step(
        new Transition.Amend(
            Plan.amendTables(plans, Transitions.listChangingTables(from), from.number() + 1)),
        from);
  }

  private List<Step> planPath(Transition transition, Phase target) {
    Epoch epoch = state.getEpoch();
    boolean forward = transition instanceof Transition.Advance;
    if (target != epoch.phase() && forward != (target.compareTo(epoch.phase()) > 0)) {
      throw new IllegalTransitionException(
          epoch,
          forward
              ? "cannot advance to the earlier phase " + target
              : "cannot roll back to the later phase " + target);
    }
    List<Step> steps = new ArrayList<>();
    while (epoch.phase() != target) {
      boolean enables = !forward && Transitions.isOldShapeDisabled(epoch);
      steps.add(new Step(enables ? new Transition.EnableOldShape() : transition, epoch));
      epoch = steps.getLast().getOutcome();
    }
    return steps;
  }

  private static Step checkSize(Step step) {
    if (Codecs.derive(Epoch.class).encode(step.to()).length > EPOCH_BYTES_MAX) {
      throw new IllegalTransitionException(
          step.from(), "the schemas and plans would exceed " + EPOCH_BYTES_MAX + " bytes");
    }
    return step;
  }
}
