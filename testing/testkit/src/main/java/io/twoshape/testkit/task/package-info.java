/** Scoped threads and cleanup. */
@NullMarked
package io.twoshape.testkit.task;

import org.jspecify.annotations.NullMarked;
