/** What a run needs from the database that it migrates. */
@NullMarked
package io.twoshape.testkit.database;

import org.jspecify.annotations.NullMarked;
