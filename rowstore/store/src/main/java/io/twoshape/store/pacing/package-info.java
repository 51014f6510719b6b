/** Limits the rate of a node's background work, so that it does not delay requests. */
@NullMarked
package io.twoshape.store.pacing;

import org.jspecify.annotations.NullMarked;
