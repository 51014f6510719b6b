/** What the threads of one control term share. */
@NullMarked
package io.twoshape.postgres.term;

import org.jspecify.annotations.NullMarked;
