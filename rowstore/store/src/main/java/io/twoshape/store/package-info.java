/** The replicated row store: shards, storage, backfill and cross-site replication. */
@NullMarked
package io.twoshape.store;

import org.jspecify.annotations.NullMarked;
