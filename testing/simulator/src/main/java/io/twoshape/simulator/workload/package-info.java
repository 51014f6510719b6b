/** Simulated applications and operators, and the history that they record. */
@NullMarked
package io.twoshape.simulator.workload;

import org.jspecify.annotations.NullMarked;
