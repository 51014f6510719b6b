/** Marks the test of an open bug. */
@NullMarked
package io.twoshape.expectedfailure;

import org.jspecify.annotations.NullMarked;
