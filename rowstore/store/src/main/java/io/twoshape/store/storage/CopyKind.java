package io.twoshape.store.storage;

import io.twoshape.core.runtime.EventLoop;

/** Why a shard is copied. A standby replica can receive one copy of each kind at a time. */
public enum CopyKind {
  SNAPSHOT(EventLoop.Pool.STORAGE),
  SITE_COPY(EventLoop.Pool.SITE_COPY);

  final EventLoop.Pool pool;

  CopyKind(EventLoop.Pool pool) {
    this.pool = pool;
  }
}
