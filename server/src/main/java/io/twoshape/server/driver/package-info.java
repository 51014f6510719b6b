/** The interface through which a database plugs into the node process and the CLI. */
@NullMarked
package io.twoshape.server.driver;

import org.jspecify.annotations.NullMarked;
