/**
 * The deterministic core of the client: routing, request epochs, retries and sessions. It runs on
 * one event loop. Applications use {@link io.twoshape.client.TwoshapeClient} instead.
 *
 * <p>A call passes from {@code RequestRouter} through {@code ShardDispatcher} to its {@code
 * ShardRouter}, which gets the leader from a {@code ShardView} and sends through {@code RpcClient}.
 * {@code CallTable} owns the outstanding calls, {@code FailureDetector} the attempts in flight, and
 * {@code NodeChannel} the route to a node. Dependencies point in that direction only; events return
 * through callbacks.
 */
@NullMarked
package io.twoshape.client.routing;

import org.jspecify.annotations.NullMarked;
