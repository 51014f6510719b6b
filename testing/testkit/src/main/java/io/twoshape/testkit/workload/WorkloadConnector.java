package io.twoshape.testkit.workload;

import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates the clients of one database. */
public interface WorkloadConnector {
  /**
   * Creates a client with connections of its own. It is called on {@code loop}.
   *
   * @param site null for a tool, which no emulated link delays and which mirrors no request
   * @param onFailure receives an error that ends the run, such as refused credentials
   */
  WorkloadClient connectClient(
      NettyEventLoop loop,
      String name,
      @Nullable Site site,
      Duration timeout,
      Consumer<Throwable> onFailure);
}
