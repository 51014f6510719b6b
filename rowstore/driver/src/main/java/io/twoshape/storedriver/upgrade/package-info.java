/** Protects the rows of a migration that an earlier release began. */
@NullMarked
package io.twoshape.storedriver.upgrade;

import org.jspecify.annotations.NullMarked;
