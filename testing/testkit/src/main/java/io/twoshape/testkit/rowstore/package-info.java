/** The load generator's client of the built-in row store. */
@NullMarked
package io.twoshape.testkit.rowstore;

import org.jspecify.annotations.NullMarked;
