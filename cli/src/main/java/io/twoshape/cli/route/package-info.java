/** The router for PgBouncer. */
@NullMarked
package io.twoshape.cli.route;

import org.jspecify.annotations.NullMarked;
