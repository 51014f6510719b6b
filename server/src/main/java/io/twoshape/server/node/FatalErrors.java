package io.twoshape.server.node;

import io.twoshape.core.runtime.CorruptFileException;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ConfigurationException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a node that can no longer trust its own state. */
public final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

  private static volatile Runnable corruptionHandler = () -> {};

  private FatalErrors() {}

  /** {@code handler} runs before a corrupt file stops the node, and may replace the process. */
  public static void setCorruptionHandler(Runnable handler) {
    corruptionHandler = handler;
  }

  /**
   * Logs {@code error} and exits with status 1. Nothing is flushed or retried: after a failed fsync
   * the kernel may have dropped the pages, and the next start recovers from what is durable.
   */
  public static void haltNode(Throwable error) {
    try {
      if (error instanceof ClusterException || error instanceof ConfigurationException) {
        LOG.error("node stopped: {}", error.getMessage());
        return;
      }
      if (error.getCause() instanceof NoSuchFileException missing) {
        LOG.error("node stopped: {} does not exist", missing.getFile());
        return;
      }
      LOG.error("fatal error", error);
      if (error instanceof CorruptFileException) {
        corruptionHandler.run();
      }
      if (error instanceof UncheckedIOException) {
        LOG.error(
            "node stopped after an I/O failure; free or replace its disk, then start it again: {}",
            error.getMessage());
      } else {
        LOG.error("node stopped: {}", error.toString());
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
