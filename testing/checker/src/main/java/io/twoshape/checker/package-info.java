/** History formats and the checker of the promises. */
@NullMarked
package io.twoshape.checker;

import org.jspecify.annotations.NullMarked;
