package io.twoshape.server.node;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.server.http.CommittedEpochSource;
import io.twoshape.server.http.HttpRoutes;
import java.util.Optional;

/** The part of a node that depends on its role. */
public interface NodeService {
  /** Returns the newest committed epoch that the node knows. Call it on the node's loop. */
  Epoch getEpoch();

  /** Returns why the node is not ready. Call it on the node's loop. */
  Optional<String> findUnreadyReason();

  /** Announces the start and the end of a warm-up. Call it on the node's loop. */
  default void setWarmingUp(boolean warmingUp) {}

  /** Sets whether the node declines to take back its shards. Call it on the node's loop. */
  default void setLeadershipDeferred(boolean deferred) {}

  void addRoutes(HttpRoutes routes, CommittedEpochSource epochs);
}
