package io.twoshape.server.node;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Makes lookups of names under {@link #DOMAIN} block until {@link #RELEASE}, and then fail. */
public final class SlowResolverProvider extends InetAddressResolverProvider {
  static final String DOMAIN = ".slow.test";
  static final CompletableFuture<Void> RELEASE = new CompletableFuture<>();

  @Override
  public InetAddressResolver get(InetAddressResolverProvider.Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.endsWith(DOMAIN)) {
          RELEASE.join();
          throw new UnknownHostException(host);
        }
        return configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "slow";
  }
}
