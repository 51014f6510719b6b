/** The result of a check: a verdict per promise, and the violations behind it. */
@NullMarked
package io.twoshape.checker.report;

import org.jspecify.annotations.NullMarked;
