package io.twoshape.postgres.routing;

import io.twoshape.postgres.sql.DatabaseUrl;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;

/**
 * How a router reaches one PgBouncer.
 *
 * @param file the file that its [databases] section includes
 */
public record PoolerAccess(DatabaseUrl consoleUrl, Path file) {
  /** Returns a name that is the same for all routers of this PgBouncer, and no other's. */
  public String createDefaultName() throws IOException {
    boolean local = consoleUrl.host().matches("/.*|localhost|127\\..*|::1");
    return (local ? InetAddress.getLocalHost().getHostName() : consoleUrl.host())
        + ":"
        + consoleUrl.port();
  }
}
