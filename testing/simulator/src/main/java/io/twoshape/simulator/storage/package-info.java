/** The production storage engine, with contract checks and injected faults. */
@NullMarked
package io.twoshape.simulator.storage;

import org.jspecify.annotations.NullMarked;
