/** Keeps external databases served when the control leader is missing, or cannot reach them. */
@NullMarked
package io.twoshape.orchestrator.access;

import org.jspecify.annotations.NullMarked;
