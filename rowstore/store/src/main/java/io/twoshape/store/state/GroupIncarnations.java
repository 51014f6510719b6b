package io.twoshape.store.state;

import io.twoshape.core.cluster.Site;

/** The current incarnation of a shard's Raft group at each site. */
public record GroupIncarnations(long siteA, long siteB) {
  static final GroupIncarnations INITIAL = new GroupIncarnations(0, 0);

  public long get(Site site) {
    return site == Site.A ? siteA : siteB;
  }

  GroupIncarnations increment(Site site) {
    return site == Site.A
        ? new GroupIncarnations(siteA + 1, siteB)
        : new GroupIncarnations(siteA, siteB + 1);
  }
}
