/** The Java client library. */
@NullMarked
package io.twoshape.client;

import org.jspecify.annotations.NullMarked;
