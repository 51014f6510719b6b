package io.twoshape.core.cluster;

/**
 * A pair of nodes that cannot exchange messages directly, as {@code nodeId} sees it.
 *
 * @param relayId the node that carries their messages, or {@link NodeInfo#NO_NODE} if none can
 */
public record BrokenLink(int nodeId, int peerId, int relayId) {}
