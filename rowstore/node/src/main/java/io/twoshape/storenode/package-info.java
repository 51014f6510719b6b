/** Plugs the row store into the node process. */
@NullMarked
package io.twoshape.storenode;

import org.jspecify.annotations.NullMarked;
