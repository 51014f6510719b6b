/** Applied state on disk. */
@NullMarked
package io.twoshape.store.storage;

import org.jspecify.annotations.NullMarked;
