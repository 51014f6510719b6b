package io.twoshape.core.driver;

import java.util.Locale;

/** What gives way when background work and requests compete. */
public enum WorkPriority {
  /** Work slows down, to a tenth of a thread per node, to keep the latency of requests. */
  LATENCY,
  /** Work keeps about half of each node's cores, whatever the latency. */
  SPEED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
