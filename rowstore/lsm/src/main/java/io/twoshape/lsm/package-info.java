/**
 * The storage engine: a log-structured merge tree per store, with no write-ahead log of its own.
 */
@NullMarked
package io.twoshape.lsm;

import org.jspecify.annotations.NullMarked;
