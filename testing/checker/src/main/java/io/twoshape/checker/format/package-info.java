/** The binary and JSON Lines history formats. */
@NullMarked
package io.twoshape.checker.format;

import org.jspecify.annotations.NullMarked;
