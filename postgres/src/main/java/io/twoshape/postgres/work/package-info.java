/** Backfill, refinement and verification. */
@NullMarked
package io.twoshape.postgres.work;

import org.jspecify.annotations.NullMarked;
