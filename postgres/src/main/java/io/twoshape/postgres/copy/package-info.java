/** The parallel copy of a database's rows to the standby, before its stream starts. */
@NullMarked
package io.twoshape.postgres.copy;

import org.jspecify.annotations.NullMarked;
