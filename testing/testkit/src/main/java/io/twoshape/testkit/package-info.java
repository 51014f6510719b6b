/** Scenarios, the workload generator and fault injection on real processes. */
@NullMarked
package io.twoshape.testkit;

import org.jspecify.annotations.NullMarked;
