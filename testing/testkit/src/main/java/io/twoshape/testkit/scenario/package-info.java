/** The scenario model and its file format. */
@NullMarked
package io.twoshape.testkit.scenario;

import org.jspecify.annotations.NullMarked;
