/** What the driver reads from a database's catalog. */
@NullMarked
package io.twoshape.postgres.catalog;

import org.jspecify.annotations.NullMarked;
