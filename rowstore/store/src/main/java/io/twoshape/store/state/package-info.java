/** A shard's replicated state, and the log records that change it. */
@NullMarked
package io.twoshape.store.state;

import org.jspecify.annotations.NullMarked;
