/** The PostgreSQL driver. */
@NullMarked
package io.twoshape.postgres;

import org.jspecify.annotations.NullMarked;
