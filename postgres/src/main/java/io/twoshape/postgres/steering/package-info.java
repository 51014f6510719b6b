/** Installs epochs, and observes what the gates need. */
@NullMarked
package io.twoshape.postgres.steering;

import org.jspecify.annotations.NullMarked;
