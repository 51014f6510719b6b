package io.twoshape.server.operator;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.promotion.PromotionRequest;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.http.HttpExchange;
import io.twoshape.server.http.HttpRoutes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes of a control node. Handlers hop to the node's loop, and JSON is written off it. */
public final class OperatorApi {
  record Leader(int leaderId) {}

  private static final Duration LONG_POLL_TIMEOUT = Duration.ofMillis(500);

  private final ControlNode control;
  private final EventLoop loop;
  private final NodeEntry self;
  private final boolean tls;
  private final ClusterDirectory directory;

  public OperatorApi(
      ControlNode control,
      EventLoop loop,
      NodeEntry self,
      boolean tls,
      ClusterDirectory directory) {
    this.control = control;
    this.loop = loop;
    this.self = self;
    this.tls = tls;
    this.directory = directory;
  }

  public void addRoutes(HttpRoutes routes) {

    addLeaderQuery(routes, "/v1/leader", () -> new Leader(self.id()));
    addLeaderQuery(routes, "/v1/status", control::getStatus);
    addLeaderQuery(routes, "/v1/status-summary", control::getStatusSummary);
    addLeaderQuery(routes, "/v1/epoch-record", control::getEpoch);
    addLeaderQuery(routes, "/v1/history", () -> List.copyOf(control.getHistory()));
    routes.add(
        HttpMethod.POST,
        "/v1/commands",
        Peer.Role.OPERATOR,
        exchange -> {
          CommandRequest request = exchange.readJson(CommandRequest.class);
          loop.execute(
              () ->
                  control.submitCommand(
                      request, LONG_POLL_TIMEOUT, result -> sendResult(exchange, result)));
        });
    routes.add(
        HttpMethod.POST,
        "/v1/dry-runs",
        Peer.Role.OPERATOR,
        exchange -> {
          Command.Goal goal = exchange.readJson(Command.Goal.class);
          loop.execute(() -> control.previewCommand(goal, result -> sendResult(exchange, result)));
        });

    routes.add(
        HttpMethod.GET,
        ControlRecovery.PATH,
        Peer.Role.OPERATOR,
        exchange -> loop.execute(() -> control.readLogEnd(exchange::sendJson)));
    routes.add(
        HttpMethod.POST,
        ControlRecovery.PATH,
        Peer.Role.OPERATOR,
        exchange -> {
          ControlRecovery.Request request = exchange.readJson(ControlRecovery.Request.class);
          startForcedChange(exchange, current -> recoverLog(exchange, current, request));
        });
    routes.add(
        HttpMethod.GET,
        SitePromotion.PATH,
        Peer.Role.OPERATOR,
        exchange -> loop.execute(() -> control.readCopy(exchange::sendJson)));
    routes.add(
        HttpMethod.POST,
        SitePromotion.PATH,
        Peer.Role.OPERATOR,
        exchange -> {
          SitePromotion.Request request = exchange.readJson(SitePromotion.Request.class);
          startForcedChange(exchange, current -> promoteSite(exchange, current, request));
        });
  }

  /**
   * Runs {@code change}, which blocks while it asks other nodes, with the current configuration.
   */
  private void startForcedChange(HttpExchange exchange, Consumer<ClusterDirectory> change) {
    Thread.startVirtualThread(
        () -> {
          try {
            change.accept(ClusterDirectory.open(directory.getPath()));
          } catch (RuntimeException e) {
            exchange.sendError(
                e instanceof ClusterException ? ErrorCode.BAD_REQUEST : ErrorCode.UNAVAILABLE,
                String.valueOf(e.getMessage()));
          }
        });
  }

  private void recoverLog(
      HttpExchange exchange, ClusterDirectory current, ControlRecovery.Request request) {
    ControlNode.RecoveryRequest checked =
        new ControlRecovery(
                current, DriverProvider.loadProvider(current.getConfig()), request.lostSite())
            .selectLongestLog()
            .getValue();
    loop.execute(
        () -> control.forceRecovery(checked, refusal -> sendOutcome(exchange, refusal, request)));
  }

  private void promoteSite(
      HttpExchange exchange, ClusterDirectory current, SitePromotion.Request request) {
    PromotionRequest checked =
        new SitePromotion(current, request.lostSite()).checkRequest(self, request);
    loop.execute(
        () ->
            control.forcePromotion(
                checked, refusal -> sendOutcome(exchange, refusal, checked.promoted())));
  }

  private static void sendOutcome(HttpExchange exchange, Optional<String> refusal, Object reply) {
    refusal.ifPresentOrElse(
        reason -> exchange.sendError(ErrorCode.BAD_REQUEST, reason),
        () -> exchange.sendJson(reply));
  }

  private void addLeaderQuery(HttpRoutes routes, String path, Supplier<@Nullable Object> query) {
    routes.add(
        HttpMethod.GET,
        path,
        Peer.Role.OPERATOR,
        exchange ->
            loop.execute(
                () ->
                    sendResult(exchange, control.getLeaderId() == self.id() ? query.get() : null)));
  }

  private void sendResult(HttpExchange exchange, @Nullable Object result) {
    if (result != null && !(result instanceof CommandResult.NotLeader)) {
      exchange.sendJson(result);
      return;
    }
    int leaderId = control.getLeaderId();
    Optional<NodeInfo> leader =
        control.getMembership().nodes().stream()
            .filter(node -> node.id() == leaderId && leaderId != self.id())
            .findFirst();
    if (leader.isEmpty()) {
      exchange.sendError(
          ErrorCode.UNAVAILABLE,
          control.findRecoveryReason().orElse("the control group has no leader"));
      return;
    }
    exchange.setResponseHeader(
        HttpHeaderNames.LOCATION, NodeEntry.formatHttpUrl(leader.get(), tls) + exchange.getPath());
    exchange.sendError(
        HttpResponseStatus.TEMPORARY_REDIRECT,
        ErrorCode.NOT_LEADER,
        "the control leader is node " + leaderId);
  }
}
