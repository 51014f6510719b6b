# A different command with a known id was reported as done

**Found by:** an independent test of the HTTP API.

**How it showed:** A script used one id for `resume` and then for `rollback`. The second was `done`, and nothing rolled back.

**Cause:** Results were found by id alone.

**Fix:** The control log stores a hash of each command. A request that differs is refused, and does not count as a poll of the first.

**Tests:** `RequestIdentityTest.idOfAnotherCommandIsRefused`.
