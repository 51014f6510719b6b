/** Client requests at a shard leader: epoch fencing, reads, and exactly-once writes. */
@NullMarked
package io.twoshape.store.serving;

import org.jspecify.annotations.NullMarked;
