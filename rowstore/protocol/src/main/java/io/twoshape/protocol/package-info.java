/** What the row store's nodes and clients must agree on. */
@NullMarked
package io.twoshape.protocol;

import org.jspecify.annotations.NullMarked;
