package io.twoshape.client.routing;

/** A request that has been sent and awaits its reply. */
interface PendingRequest {
  long callId();

  /** Returns the node that answers the request. */
  int nodeId();
}
