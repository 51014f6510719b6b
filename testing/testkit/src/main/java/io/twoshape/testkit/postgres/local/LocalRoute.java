package io.twoshape.testkit.postgres.local;

import io.twoshape.postgres.term.Shard;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.postgres.Route;
import java.io.IOException;
import java.util.List;

/** A route whose processes run on this machine. Another kind of route is another implementation. */
interface LocalRoute extends Route {
  /** Starts the route's processes. The caller kills them, also if this method fails. */
  void start(LocalCluster cluster, DelayedLink link) throws IOException;

  List<ManagedProcess> listPgbouncers();

  /** Without the router, holds all clients during {@code drain}, and then sends them to site B. */
  void switchPools(List<Shard> shards, Runnable drain) throws IOException;
}
