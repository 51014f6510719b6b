/** Routing between nodes around a broken link. */
@NullMarked
package io.twoshape.rpc.relay;

import org.jspecify.annotations.NullMarked;
