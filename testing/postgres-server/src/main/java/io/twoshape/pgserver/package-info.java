/** Starts PostgreSQL servers on this machine, for tests and benchmarks. */
@NullMarked
package io.twoshape.pgserver;

import org.jspecify.annotations.NullMarked;
