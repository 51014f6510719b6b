package io.twoshape.core.driver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Network;
import java.util.List;
import java.util.function.Supplier;

/**
 * How a driver reaches the drivers of the other control nodes. It is used on the event loop only.
 *
 * @param network accepts only the messages of control nodes
 * @param nodes returns the current control nodes, this one included
 */
public record ControlPeers(int nodeId, Network network, Supplier<List<NodeInfo>> nodes) {}
