/** Requests sent straight to shard leaders, to time a cutover and to test its fencing. */
@NullMarked
package io.twoshape.testkit.probe;

import org.jspecify.annotations.NullMarked;
