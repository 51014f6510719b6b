package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.api.StatusSummary;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.http.EpochView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client of the control leader. It follows the leader across failovers. */
public final class OperatorClient {

  private static final Duration DEFAULT_LEADER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private final ClusterDirectory directory;
  private final Duration leaderTimeout;
  private final NodeHttpClient http;
  private volatile @Nullable NodeEntry leader;

  public OperatorClient(ClusterDirectory directory) {
    this(directory, DEFAULT_LEADER_TIMEOUT);
  }

  /**
   * Creates a client whose calls throw ClusterException after {@code leaderTimeout} without a
   * leader.
   */
  public OperatorClient(ClusterDirectory directory, Duration leaderTimeout) {
    this.directory = directory;
    this.leaderTimeout = leaderTimeout;
    http = new NodeHttpClient(directory);
  }

  /**
   * Returns a request with a new id, in the name of {@code TWOSHAPE_OPERATOR} or else the user.
   *
   * @param age the time since the operator issued the command
   * @param timeout null for none
   */
  public static CommandRequest createRequest(
      Command command, long expectedEpoch, Duration age, @Nullable Duration timeout) {
    return new CommandRequest(
        UUID.randomUUID().toString(),
        getOperatorName(),
        expectedEpoch,
        command,
        age.toMillis(),
        timeout == null ? CommandRequest.NO_TIMEOUT : Math.max(1, timeout.toMillis()));
  }

  /** Returns who appears in the history. */
  static String getOperatorName() {
    return Objects.requireNonNullElse(
        System.getenv("TWOSHAPE_OPERATOR"), System.getProperty("user.name"));
  }

  /** Builds the JSON readers that the first call would otherwise wait for. */
  public static void preloadClasses() {
    for (Class<?> type : List.of(ClusterConfig.class, OperatorApi.Leader.class, Status.class)) {
      Json.MAPPER.readerFor(type);
    }
  }

  public Status getStatus() {
    return callLeader("GET", "/v1/status", null, Status.class);
  }

  /** Use it for polling: a whole status of a large cluster costs the control leader much more. */
  public StatusSummary getStatusSummary() {
    return callLeader("GET", "/v1/status-summary", null, StatusSummary.class);
  }

  public List<HistoryEntry> getHistory() {
    return List.of(callLeader("GET", "/v1/history", null, HistoryEntry[].class));
  }

  public EpochView getEpoch() {
    return callLeader("GET", "/v1/epoch", null, EpochView.class);
  }

  /** Returns the whole epoch, with its columns and plans. */
  public Epoch getEpochRecord() {
    return callLeader("GET", "/v1/epoch-record", null, Epoch.class);
  }

  public int getLeaderId() {
    return callLeader("GET", "/v1/leader", null, OperatorApi.Leader.class).leaderId();
  }

  /** Returns {@code DryRun} or {@code Refused}. */
  public CommandResult previewCommand(Command.Goal command) {
    return callLeader("POST", "/v1/dry-runs", command, CommandResult.class);
  }

  /** Runs {@code command} to its end; throws ClusterException if it is refused or times out. */
  public CommandResult.Done execute(
      Command command, Duration timeout, Consumer<CommandResult.Waiting> onProgress) {
    CommandResult result =
        submitCommand(
            createRequest(command, CommandRequest.ANY_EPOCH, Duration.ZERO, timeout), onProgress);
    if (result instanceof CommandResult.Refused refused) {
      throw new ClusterException(refused.reason());
    }
    return (CommandResult.Done) result;
  }

  /**
   * Runs {@code request}, which takes effect once however often it is resent.
   *
   * @return {@code Done} or {@code Refused}, after which the command takes no step
   * @throws ClusterException whose message says whether the command may still take effect
   */
  public CommandResult submitCommand(
      CommandRequest request, Consumer<CommandResult.Waiting> onProgress) {
    long startNanos = System.nanoTime();
    try {
      getLeaderId();
    } catch (ClusterException e) {
      throw new ClusterException(e.getMessage() + "; the command was not sent", e);
    }
    try {
      return awaitResult(request, startNanos, onProgress);
    } catch (ClusterException e) {
      throw new ClusterException(describeUnknownOutcome(request, e), e);
    }
  }

  private CommandResult awaitResult(
      CommandRequest request, long startNanos, Consumer<CommandResult.Waiting> onProgress) {
    CommandResult result = pollResult(request, startNanos, onProgress);
    if (result instanceof CommandResult.Waiting && request.command() instanceof Command.Goal) {
      // The leader may be stalled, or its wall clock may have been set back.
      CommandRequest cancellation =
          createRequest(
              new Command.Cancel(request.id()),
              CommandRequest.ANY_EPOCH,
              Duration.ZERO,
              leaderTimeout);
      CommandResult cancellationResult = pollResult(cancellation, System.nanoTime(), _ -> {});
      result = pollResult(request, startNanos, onProgress);
      if (cancellationResult instanceof CommandResult.Done
          && result instanceof CommandResult.Refused refused) {
        return new CommandResult.Refused("timed out, and was " + refused.reason(), false);
      }
    }
    if (result instanceof CommandResult.Waiting waiting) {
      throw new ClusterException(
          "it timed out, and could not be cancelled (" + waiting.blocker() + ")");
    }
    return result;
  }

  /** Returns {@code Waiting} only if the leader has not ended {@code request} at its timeout. */
  private CommandResult pollResult(
      CommandRequest request, long startNanos, Consumer<CommandResult.Waiting> onProgress) {
    while (true) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      CommandResult result =
          callLeader(
              "POST", "/v1/commands", request.addElapsedTime(elapsedMillis), CommandResult.class);
      if (!(result instanceof CommandResult.Waiting waiting)
          || (request.timeoutMillis() != CommandRequest.NO_TIMEOUT
              && elapsedMillis >= request.timeoutMillis())) {
        return result;
      }
      onProgress.accept(waiting);
    }
  }

  private static String describeUnknownOutcome(CommandRequest request, ClusterException cause) {
    String remedy =
        request.command() instanceof Command.Goal
            ? "To cancel it, run 'twoshape migrate cancel --request %s'; 'twoshape migrate history' shows the steps that it took."
                .formatted(request.id())
            : "Check 'twoshape migrate history' once a control leader answers.";
    return "unknown outcome of '%s': %s. It may have taken effect, or may still%s. %s"
        .formatted(
            request.command().formatCommandLine(),
            cause.getMessage(),
            request.command() instanceof Command.Goal
                    && request.timeoutMillis() != CommandRequest.NO_TIMEOUT
                ? " until its timeout"
                : "",
            remedy);
  }

  private <T> T callLeader(String method, String path, @Nullable Object body, Class<T> replyType) {
    Deadline deadline = Deadline.after(leaderTimeout);
    while (!Thread.currentThread().isInterrupted()) {
      try {
        NodeEntry target = leader;
        if (target == null) {
          target = findLeader();
          leader = target;
        }
        return http.sendRequest(target, method, path, body, replyType);
      } catch (IOException | ExecutionException e) {
        if (e.getCause() instanceof ClusterException refusal) {
          throw refusal;
        }
        leader = null;
        deadline.sleepOrFail(RETRY_INTERVAL, "no control leader answers (" + e.getMessage() + ")");
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    throw new ClusterException("interrupted while calling the control leader");
  }

  // Asks all control nodes at once, so that a frozen one delays nothing. Followers redirect.
  private NodeEntry findLeader() throws IOException, ExecutionException, InterruptedException {
    Set<String> problems = new ConcurrentSkipListSet<>();
    List<Callable<NodeEntry>> probes = new ArrayList<>();
    for (NodeEntry node : directory.getConfig().selectNodes(NodeInfo.Role.CONTROL)) {
      probes.add(
          () -> {
            try {
              http.sendRequest(node, "GET", "/v1/leader", null, OperatorApi.Leader.class);
              return node;
            } catch (IOException e) {
              problems.add(Objects.toString(e.getMessage(), e.toString()));
              throw e;
            }
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAny(probes);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException) {
        // Only one node may know why there is no leader.
        throw new IOException(String.join("; ", problems), e);
      }
      throw e;
    }
  }
}
