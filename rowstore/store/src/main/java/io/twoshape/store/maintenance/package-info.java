/**
 * Backfill, purge and verification. Each replica does its own; the primary's leader orders, paces
 * and concludes them.
 */
@NullMarked
package io.twoshape.store.maintenance;

import org.jspecify.annotations.NullMarked;
