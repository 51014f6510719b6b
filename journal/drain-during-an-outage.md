# A drain during an outage of the link repeated the site copy

**Found by:** the review of the documented limits.

**How it showed:** All primary nodes were drained and switched off while the link was cut. The standby was copied again, although the log's budget held what it had missed.

**Cause:** A new replica fetches those entries after its snapshot, and the old voter was removed without waiting for that.

**Fix:** A leader removes no healthy voter while a healthy one is fetching.

**Tests:** `OutageScheduleTest`.

**Cost:** such a drain lasts as long as the fetch.
