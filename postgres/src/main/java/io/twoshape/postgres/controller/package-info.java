/** One controller per shard, its steps, and the report from which gates and statuses follow. */
@NullMarked
package io.twoshape.postgres.controller;

import org.jspecify.annotations.NullMarked;
