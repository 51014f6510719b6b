/** Spreads the shards' bulk jobs over the control nodes, away from the leader. */
@NullMarked
package io.twoshape.postgres.worker;

import org.jspecify.annotations.NullMarked;
