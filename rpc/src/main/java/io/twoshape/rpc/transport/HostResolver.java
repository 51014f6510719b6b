package io.twoshape.rpc.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.twoshape.core.runtime.EventLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Resolves host names off the event loop. A lookup can block for many seconds, so each name gets a
 * thread of its own: in a bounded pool, slow names would delay other names or disk work.
 */
final class HostResolver {
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

  /** Spares repeated attempts the switch to another thread. The JVM's own cache lasts longer. */
  private static final Duration CACHE_DURATION = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Map<String, InetAddress> addressesByHost = new HashMap<>();
  private final Map<String, List<Consumer<Optional<InetAddress>>>> callbacksByHost =
      new HashMap<>();

  HostResolver(EventLoop loop) {
    this.loop = loop;
  }

  /** Calls back on the loop, with empty if {@code host} is unknown. */
  void resolveHost(String host, Consumer<Optional<InetAddress>> onResolved) {
    if (NetUtil.isValidIpV4Address(host)) {
      onResolved.accept(lookUpAddress(host));
      return;
    }
    InetAddress cached = addressesByHost.get(host);
    if (cached != null) {
      onResolved.accept(Optional.of(cached));
      return;
    }
    var callbacks = callbacksByHost.getOrDefault(host, new ArrayList<>());
    callbacks.add(onResolved);
    if (callbacksByHost.putIfAbsent(host, callbacks) == null) {
      LOOKUP_THREADS.execute(
          () -> {
            Optional<InetAddress> address = lookUpAddress(host);
            loop.execute(
                () -> {
                  callbacksByHost.remove(host);
                  address.ifPresent(resolved -> cacheAddress(host, resolved));
                  callbacks.forEach(callback -> callback.accept(address));
                });
          });
    }
  }

  private void cacheAddress(String host, InetAddress address) {
    addressesByHost.put(host, address);
    loop.schedule(CACHE_DURATION, () -> addressesByHost.remove(host));
  }

  @SuppressWarnings("AddressSelection") // A node listens on the first address of its host.
  private static Optional<InetAddress> lookUpAddress(String host) {
    try {
      return Optional.of(InetAddress.getByName(host));
    } catch (UnknownHostException e) {
      return Optional.empty();
    }
  }
}
