/** The test that every driver must pass. */
@NullMarked
package io.twoshape.contract;

import org.jspecify.annotations.NullMarked;
