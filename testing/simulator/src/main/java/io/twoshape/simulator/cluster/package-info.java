/** Two sites of production nodes on the simulated runtime. */
@NullMarked
package io.twoshape.simulator.cluster;

import org.jspecify.annotations.NullMarked;
