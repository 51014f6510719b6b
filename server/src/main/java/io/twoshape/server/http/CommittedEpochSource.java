package io.twoshape.server.http;

import io.twoshape.core.epoch.Epoch;
import java.util.function.Consumer;

/** The newest committed epoch that this node knows. */
public interface CommittedEpochSource {
  /** Calls back on the node's loop. Any thread may call it. */
  void fetchEpoch(Consumer<Epoch> onEpoch);
}
