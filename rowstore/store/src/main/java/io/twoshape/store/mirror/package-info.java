/** Starts and stops the mirroring of requests, and collects what it measures. */
@NullMarked
package io.twoshape.store.mirror;

import org.jspecify.annotations.NullMarked;
