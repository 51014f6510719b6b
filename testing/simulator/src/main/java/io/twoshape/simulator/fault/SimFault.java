package io.twoshape.simulator.fault;

import io.twoshape.simulator.cluster.SimNode;
import java.util.function.Function;

/** One kind of fault. {@code injector} starts it at a node, and returns the action that ends it. */
record SimFault(String name, Function<SimNode, Runnable> injector) {
  static final Runnable NOTHING_TO_UNDO = () -> {};
}
