/** Connections and SQL text. */
@NullMarked
package io.twoshape.postgres.sql;

import org.jspecify.annotations.NullMarked;
