/** Where replicas and their leaders belong. */
@NullMarked
package io.twoshape.storedriver.placement;

import org.jspecify.annotations.NullMarked;
