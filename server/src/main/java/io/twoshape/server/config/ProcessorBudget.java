package io.twoshape.server.config;

/** Divides a machine's cores among the nodes that run on it. */
public final class ProcessorBudget {
  /** Nodes are rarely busy at the same moment, so each sizes its pools for more than its share. */
  private static final long OVERSUBSCRIPTION_FACTOR = 3;

  private ProcessorBudget() {}

  /** Returns the processor count that each node's JVM is given. */
  public static int computeProcessorCount(int machineCoreCount, long nodeCount) {
    return Math.clamp(OVERSUBSCRIPTION_FACTOR * machineCoreCount / nodeCount, 1, machineCoreCount);
  }

  /** Returns a node's share of the machine's cores, from its JVM's {@code processorCount}. */
  public static double computeOwnCoreCount(int processorCount, long nodeCount) {
    return (double) processorCount / Math.min(OVERSUBSCRIPTION_FACTOR, nodeCount);
  }
}
