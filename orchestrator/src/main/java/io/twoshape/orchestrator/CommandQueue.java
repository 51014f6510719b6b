package io.twoshape.orchestrator;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.log.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The callers that wait for a command's result. */
final class CommandQueue {
  private static final int WAITER_COUNT_MAX = 256;

  private static final class Waiter {
    final CommandRequest request;
    final Consumer<CommandResult> onResult;
    EventLoop.Timer timer = () -> {};

    Waiter(CommandRequest request, Consumer<CommandResult> onResult) {
      this.request = request;
      this.onResult = onResult;
    }
  }

  private record Arrival(CommandRequest request, PlanInspection inspection, long arrivalNanos) {}

  private final EventLoop loop;
  private final CommandHandler handler;
  private final LinkedHashMap<String, Arrival> unaccepted = new LinkedHashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();

  CommandQueue(EventLoop loop, CommandHandler handler) {
    this.loop = loop;
    this.handler = handler;
  }

  boolean hasRequest(String requestId) {
    return handler.isAccepted(requestId);
  }

  boolean hasIdOfAnotherCommand(CommandRequest request) {
    return handler.hasIdOfAnotherCommand(request);
  }

  void addRequest(
      CommandRequest request,
      PlanInspection inspection,
      Duration timeout,
      Consumer<CommandResult> onResult) {
    Waiter waiter = new Waiter(request, onResult);
    Optional<String> problem = CommandRequestValidator.findProblem(request);
    if (problem.isPresent()) {
      answerWaiter(waiter, new CommandResult.Refused(problem.get(), true));
    } else if (Math.max(waiters.size(), unaccepted.size()) >= WAITER_COUNT_MAX) {
      answerWaiter(waiter, handler.describeWait(request));
    } else {
      waiters.add(waiter);
      waiter.timer =
          loop.schedule(timeout, () -> answerWaiter(waiter, handler.describeWait(request)));
      unaccepted.putIfAbsent(request.id(), new Arrival(request, inspection, loop.nanoTime()));
    }
  }

  /**
   * Returns the changes for the oldest request that the log does not know; none if there is none.
   */
  List<Change> acceptNextRequest() {
    while (!unaccepted.isEmpty()) {
      Arrival arrival = unaccepted.pollFirstEntry().getValue();
      if (!handler.isAccepted(arrival.request().id())) {
        long queuedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - arrival.arrivalNanos());
        return handler.acceptRequest(
            arrival.request().addElapsedTime(queuedMillis), arrival.inspection());
      }
    }
    return List.of();
  }

  void answerFinishedRequests() {
    for (Waiter waiter : List.copyOf(waiters)) {
      CommandResult result = handler.findResult(waiter.request);
      if (result != null) {
        answerWaiter(waiter, result);
      }
    }
  }

  /** Answers {@code Waiting} now, so that a caller that is still attached polls again. */
  void endLongPolls(String requestId) {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.request.id().equals(requestId)) {
        answerWaiter(waiter, handler.describeWait(waiter.request));
      }
    }
  }

  void answerAll(CommandResult result) {
    List.copyOf(waiters).forEach(waiter -> answerWaiter(waiter, result));
  }

  private void answerWaiter(Waiter waiter, CommandResult result) {
    waiter.timer.cancel();
    waiters.remove(waiter);
    // A separate task, so that the callback may submit the next command.
    loop.execute(() -> waiter.onResult.accept(result));
  }
}
