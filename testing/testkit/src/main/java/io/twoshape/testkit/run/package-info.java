/** Runs a scenario from start to end: loading, the steps under load, and the audit. */
@NullMarked
package io.twoshape.testkit.run;

import org.jspecify.annotations.NullMarked;
