/** Both ends of the protocol between control nodes and store nodes. */
@NullMarked
package io.twoshape.store.control;

import org.jspecify.annotations.NullMarked;
