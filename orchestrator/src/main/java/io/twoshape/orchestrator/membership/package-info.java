/** The cluster's nodes, and the control group's voters. */
@NullMarked
package io.twoshape.orchestrator.membership;

import org.jspecify.annotations.NullMarked;
