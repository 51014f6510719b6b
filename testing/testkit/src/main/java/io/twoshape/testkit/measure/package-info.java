/** What a run measures: latency, write pauses, lag and the resources of each process. */
@NullMarked
package io.twoshape.testkit.measure;

import org.jspecify.annotations.NullMarked;
