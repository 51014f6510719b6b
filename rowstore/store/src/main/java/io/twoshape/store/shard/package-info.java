/** What the parts of a shard replica share: settings, the node's services and the leader's log. */
@NullMarked
package io.twoshape.store.shard;

import org.jspecify.annotations.NullMarked;
