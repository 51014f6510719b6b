package io.twoshape.client.routing;

import io.twoshape.protocol.ClientMessage.Reply;
import io.twoshape.protocol.ClientMessage.Request;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Single requests to a chosen node, without routing, retries or a timeout. */
public interface DirectRpc {
  /** Sends the request that {@code createRequest} builds for a new call id, and returns that id. */
  long sendRequest(int nodeId, LongFunction<Request> createRequest, Consumer<Reply> onReply);

  /** Stops waiting for the reply to {@code callId}, and returns whether it was still pending. */
  boolean cancelRequest(long callId);
}
