/** Deterministic rows and addresses for the example {@code shipments} table. */
@NullMarked
package io.twoshape.testkit.data;

import org.jspecify.annotations.NullMarked;
