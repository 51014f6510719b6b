/** Sets the priorities of threads, and pins them to cores for the {@code pin_threads} setting. */
@NullMarked
package io.twoshape.server.affinity;

import org.jspecify.annotations.NullMarked;
