/** The row store's part in a promotion, at both ends of the operator's HTTP requests. */
@NullMarked
package io.twoshape.storenode.promotion;

import org.jspecify.annotations.NullMarked;
