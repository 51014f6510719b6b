/** The copy and the stream of changes from a primary shard to its standby. */
@NullMarked
package io.twoshape.store.replication;

import org.jspecify.annotations.NullMarked;
