/** The results of a run, as JSON, text, HTML and SVG. */
@NullMarked
package io.twoshape.testkit.report;

import org.jspecify.annotations.NullMarked;
