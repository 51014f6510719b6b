/** Operator steps and epochs, and the checks that compare writes with them. */
@NullMarked
package io.twoshape.checker.timeline;

import org.jspecify.annotations.NullMarked;
