/** Reads the files that an earlier release wrote. */
@NullMarked
package io.twoshape.server.upgrade;

import org.jspecify.annotations.NullMarked;
