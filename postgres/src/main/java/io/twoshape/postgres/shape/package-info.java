/** Compiles a plan to a trigger and a view. */
@NullMarked
package io.twoshape.postgres.shape;

import org.jspecify.annotations.NullMarked;
