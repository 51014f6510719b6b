/** The open-loop load: simulated app servers, their keys and their requests. */
@NullMarked
package io.twoshape.testkit.workload;

import org.jspecify.annotations.NullMarked;
