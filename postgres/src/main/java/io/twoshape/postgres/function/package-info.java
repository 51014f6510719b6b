/** Finds the functions of an application that would use other columns in the new shape. */
@NullMarked
package io.twoshape.postgres.function;

import org.jspecify.annotations.NullMarked;
