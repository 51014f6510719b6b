/** Tells load balancers and DNS servers which site has each shard's primary. */
@NullMarked
package io.twoshape.postgres.health;

import org.jspecify.annotations.NullMarked;
