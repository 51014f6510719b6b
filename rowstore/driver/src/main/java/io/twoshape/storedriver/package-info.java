/** The control node's end of the row store's control protocol, and the store's gates. */
@NullMarked
package io.twoshape.storedriver;

import org.jspecify.annotations.NullMarked;
