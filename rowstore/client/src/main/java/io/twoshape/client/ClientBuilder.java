package io.twoshape.client;

import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.rpc.transport.Seeds;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link TwoshapeClient}. Explicit settings take precedence over the files of a
 * cluster directory.
 */
public final class ClientBuilder {
  private @Nullable Path clusterDirectory;
  private List<NodeInfo> seeds = List.of();
  private @Nullable String token;
  private @Nullable Path caCertificate;
  private @Nullable String name;
  private @Nullable Site site;
  private @Nullable NettyEventLoop eventLoop;
  private RouterSettings settings = RouterSettings.DEFAULT;

  ClientBuilder() {}

  /**
   * Reads {@code seeds.txt}, {@code app.token} and, if it exists, {@code ca.pem} from {@code
   * directory}.
   */
  public ClientBuilder clusterDirectory(Path directory) {
    clusterDirectory = directory;
    return this;
  }

  /**
   * Sets the {@code host:port} of some store nodes. Include both sites, so the list outlives a site
   * move.
   */
  public ClientBuilder seeds(String... addresses) {
    seeds = Seeds.parse(List.of(addresses));
    return this;
  }

  /** Sets the app token. */
  public ClientBuilder token(String token) {
    this.token = token.strip();
    return this;
  }

  /**
   * Enables TLS with the cluster's CA certificate, a PEM file. Any address but loopback requires
   * it.
   */
  public ClientBuilder caCertificate(Path caCertificate) {
    this.caCertificate = caCertificate;
    return this;
  }

  /**
   * Sets the name under which operators see this client among a shape's users. The default is
   * {@code pid@host}.
   */
  public ClientBuilder name(String name) {
    this.name = name;
    return this;
  }

  /**
   * Declares the client's site, so that a local cluster applies its emulated link to this client.
   */
  public ClientBuilder site(Site site) {
    this.site = site;
    return this;
  }

  /**
   * Sets how long a request is retried, and how long {@link #connect} waits. The default is 10
   * seconds.
   */
  public ClientBuilder timeout(Duration timeout) {
    settings = settings.withTimeout(timeout);
    return this;
  }

  /**
   * Sets the number of outstanding requests at which a new one fails at once. The default is
   * 16,384.
   */
  public ClientBuilder outstandingRequestLimit(int limit) {
    settings = new RouterSettings(settings.timeout(), limit);
    return this;
  }

  /**
   * Runs the client on a shared loop, which the caller closes after the client, instead of on its
   * own thread.
   */
  public ClientBuilder eventLoop(NettyEventLoop eventLoop) {
    this.eventLoop = eventLoop;
    return this;
  }

  /**
   * Connects, and waits for the shard map.
   *
   * @throws IllegalArgumentException if a setting is missing or invalid
   * @throws TwoshapeException if the token or the certificate is refused, or no node answers
   */
  public TwoshapeClient connect() {
    List<NodeInfo> seedNodes =
        seeds.isEmpty() ? readSetting("seeds", "seeds.txt", Seeds::parse) : seeds;
    ClientCredentials credentials =
        new ClientCredentials(
            token == null ? readSetting("token", "app.token", lines -> lines.get(0)) : token,
            findCaCertificate());
    String clientName = name == null ? ManagementFactory.getRuntimeMXBean().getName() : name;
    ClientRuntime runtime =
        new ClientRuntime(
            eventLoop,
            loop -> NettyNetwork.createClient(loop, credentials, clientName, site),
            seedNodes,
            settings);
    try {
      return new TwoshapeClient(runtime, runtime.connect(seedNodes.size()).map().getShardCount());
    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  private @Nullable Path findCaCertificate() {
    if (caCertificate != null || clusterDirectory == null) {
      return caCertificate;
    }
    Path file = clusterDirectory.resolve("ca.pem");
    return Files.exists(file) ? file : null;
  }

  /** Parses the non-blank lines of a file in the cluster directory. */
  private <T> T readSetting(String setting, String fileName, Function<List<String>, T> parser) {
    if (clusterDirectory == null) {
      throw new IllegalArgumentException("set either " + setting + " or clusterDirectory");
    }
    Path file = clusterDirectory.resolve(fileName);
    try {
      List<String> lines =
          Files.readString(file)
              .replace("\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
      if (lines.isEmpty()) {
        throw new IllegalArgumentException("the file is empty");
      }
      return parser.apply(lines);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          file + ": the file is missing, unreadable or not UTF-8", e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }
}
