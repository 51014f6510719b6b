/**
 * A private migration that a node runs after its start, so that the JVM has loaded and compiled the
 * code of every phase before a real one (journal/first-cutover.md).
 */
@NullMarked
package io.twoshape.storenode.warmup;

import org.jspecify.annotations.NullMarked;
