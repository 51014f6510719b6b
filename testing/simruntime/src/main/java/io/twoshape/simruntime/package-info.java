/** Seeded, single-threaded implementations of the runtime interfaces, with fault injection. */
@NullMarked
package io.twoshape.simruntime;

import org.jspecify.annotations.NullMarked;
