/** Decides whether the operations on one row are linearizable, and explains why not. */
@NullMarked
package io.twoshape.checker.row;

import org.jspecify.annotations.NullMarked;
