/** Detects outdated rows in the files that an earlier release wrote. */
@NullMarked
package io.twoshape.store.upgrade;

import org.jspecify.annotations.NullMarked;
