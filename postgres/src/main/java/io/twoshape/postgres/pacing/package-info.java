/** Slows the bulk jobs while they raise the latency of applications. */
@NullMarked
package io.twoshape.postgres.pacing;

import org.jspecify.annotations.NullMarked;
