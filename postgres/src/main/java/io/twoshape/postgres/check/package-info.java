/** The conditions that stop a migration, each with an id, a severity and a remedy. */
@NullMarked
package io.twoshape.postgres.check;

import org.jspecify.annotations.NullMarked;
