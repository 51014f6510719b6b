/** The HTTP row API of store nodes. It reaches shards as any client does. */
@NullMarked
package io.twoshape.storenode.gateway;

import org.jspecify.annotations.NullMarked;
