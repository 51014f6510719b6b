/** Brings the objects that an earlier release left in a database to their current form. */
@NullMarked
package io.twoshape.postgres.upgrade;

import org.jspecify.annotations.NullMarked;
