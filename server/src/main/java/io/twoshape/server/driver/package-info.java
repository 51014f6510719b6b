/** The interfaces through which the node process and the commands reach a database. */
@NullMarked
package io.twoshape.server.driver;

import org.jspecify.annotations.NullMarked;
