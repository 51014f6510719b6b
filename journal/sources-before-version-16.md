# Sources of version 15 and 14

## Problem

Many moves are upgrades from an older version. A move needs version 16 at both sites, because each stream uses `origin = none`: a site does not send back what it has applied.
Without that filter, a write would circle between the sites. We read the driver for a design, and built none of it. Those versions stay refused.

## The design that comes closest

1. Only one stream carries rows at a time. The primary subscribes to heartbeats only, as it does today. A row filter on the heartbeat's site, which version 15 has, stops their echo.
2. The standby's slot then still contains everything that the standby has applied. At a seal, the source switches to the full publication, so its subscription must first be past all of that.
   Today the origin filter makes the time of that switch irrelevant. Without it, the switch must wait until the target has drained, and until the source has consumed the target's WAL up to there.
3. The target must switch to heartbeats only before it opens. Today a failure of that step is harmless and is repeated later. Without the filter, it would apply its own writes again.

## What stands in its way

- Steps 2 and 3 add a round trip and a worker's restart to the write pause. They also need a new proof for aborts and crashes, where a mistake corrupts rows without an error.
- The audit of a reconnect and the partition follower decode a slot with `origin = none`. Both would need to filter the origin messages themselves.
- Version 15 lets only a superuser create a subscription, and has neither `pg_create_subscription` nor `run_as_owner`. The apply worker would run the tables' functions as a superuser, and each managed service needs its own exception.
- The move's checks and the cutover use the `SET` option of a role's membership, which is new in version 16.
- Version 14 also lacks row filters, and the driver's schema needs version 15.

Until then, upgrade the source to version 16 in place, and move from there.
