/**
 * The deterministic core of the client: routing, epoch stamps, retries and sessions. It runs on one
 * event loop. Applications use {@link io.twoshape.client.TwoshapeClient} instead.
 */
@NullMarked
package io.twoshape.client.routing;

import org.jspecify.annotations.NullMarked;
