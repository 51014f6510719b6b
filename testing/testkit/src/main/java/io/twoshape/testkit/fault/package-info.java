/** Fault injection on real processes and on the emulated link. */
@NullMarked
package io.twoshape.testkit.fault;

import org.jspecify.annotations.NullMarked;
