/** The production network: framed, authenticated TCP connections. */
@NullMarked
package io.twoshape.rpc.transport;

import org.jspecify.annotations.NullMarked;
