/** The deterministic simulator. */
@NullMarked
package io.twoshape.simulator;

import org.jspecify.annotations.NullMarked;
