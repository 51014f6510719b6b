/** Finds the functions of an application that match the columns of a table by position. */
@NullMarked
package io.twoshape.postgres.function;

import org.jspecify.annotations.NullMarked;
