/** Points PgBouncer at the primary site. */
@NullMarked
package io.twoshape.postgres.routing;

import org.jspecify.annotations.NullMarked;
