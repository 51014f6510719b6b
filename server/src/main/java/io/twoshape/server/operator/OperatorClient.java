package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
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
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

  /** Returns a request with a new id, in the name of {@code TWOSHAPE_OPERATOR} or else the user. */
  public static CommandRequest createRequest(Command command, long expectedEpoch) {
    String operator =
        Objects.requireNonNullElse(
            System.getenv("TWOSHAPE_OPERATOR"), System.getProperty("user.name"));
    return new CommandRequest(UUID.randomUUID().toString(), operator, expectedEpoch, command);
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

  public List<HistoryEntry> getHistory() {
    return List.of(callLeader("GET", "/v1/history", null, HistoryEntry[].class));
  }

  public EpochView getEpoch() {
    return callLeader("GET", "/v1/epoch", null, EpochView.class);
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
    return switch (submitCommand(
        createRequest(command, CommandRequest.ANY_EPOCH), timeout, onProgress)) {
      case CommandResult.Done done -> done;
      case CommandResult.Refused refused -> throw new ClusterException(refused.reason());
      case CommandResult.Waiting waiting ->
          throw new ClusterException(
              "timed out after " + timeout.toSeconds() + " s: " + waiting.blocker());
      case CommandResult other -> throw new IllegalStateException("unexpected result " + other);
    };
  }

  /**
   * Submits {@code request}, which takes effect once however often it is resent.
   *
   * @return {@code Done}, {@code Refused}, or after {@code timeout} {@code Waiting}, in which case
   *     the command keeps running
   */
  public CommandResult submitCommand(
      CommandRequest request, Duration timeout, Consumer<CommandResult.Waiting> onProgress) {
    Deadline deadline = Deadline.after(timeout);
    while (true) {
      CommandResult result = callLeader("POST", "/v1/commands", request, CommandResult.class);
      if (!(result instanceof CommandResult.Waiting waiting) || deadline.hasExpired()) {
        return result;
      }
      onProgress.accept(waiting);
    }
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
  private NodeEntry findLeader() throws ExecutionException, InterruptedException {
    List<Callable<NodeEntry>> probes = new ArrayList<>();
    for (NodeEntry node : directory.getConfig().selectNodes(NodeInfo.Role.CONTROL)) {
      probes.add(
          () -> {
            http.sendRequest(node, "GET", "/v1/leader", null, OperatorApi.Leader.class);
            return node;
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAny(probes);
    }
  }
}
