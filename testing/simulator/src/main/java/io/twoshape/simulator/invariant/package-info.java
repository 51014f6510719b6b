/** Checks that see every replica's state. */
@NullMarked
package io.twoshape.simulator.invariant;

import org.jspecify.annotations.NullMarked;
