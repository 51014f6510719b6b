/** The row store's side of plan check, migrate rows, import and export. */
@NullMarked
package io.twoshape.storenode.rows;

import org.jspecify.annotations.NullMarked;
