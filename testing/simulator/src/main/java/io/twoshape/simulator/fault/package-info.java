/** Random faults of machines, disks, clocks and links. */
@NullMarked
package io.twoshape.simulator.fault;

import org.jspecify.annotations.NullMarked;
