/** What clients and operators sent and received, with plain values. */
@NullMarked
package io.twoshape.checker.history;

import org.jspecify.annotations.NullMarked;
