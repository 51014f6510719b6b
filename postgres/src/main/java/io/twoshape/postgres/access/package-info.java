/** What a control node or an operator does with the databases outside a control term. */
@NullMarked
package io.twoshape.postgres.access;

import org.jspecify.annotations.NullMarked;
