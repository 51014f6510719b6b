/** Opens the surviving site after the loss of the other, whatever the database. */
@NullMarked
package io.twoshape.orchestrator.promotion;

import org.jspecify.annotations.NullMarked;
