/** Opens the surviving database after the loss of the other site, and fences the lost one. */
@NullMarked
package io.twoshape.postgres.promotion;

import org.jspecify.annotations.NullMarked;
