# A default of now() was shifted with `access: table`

**Found by:** an independent tester, also with Django's move to `USE_TZ`.

**Symptom:** After a change from `timestamp` to `timestamptz` in Europe/Berlin, a UTC session's insert stored a time one hour early, in both shapes, until contract.

**Cause:** The insert has only the old column's default, which PostgreSQL converts in the session's zone. The plan reads it in its own zone.

**Rejected:** The trigger could take a value that equals the default for `now()`. But an old version's insert in that session has the same row, and would then store another value than before.

**Fix:** The check `access-clock-default` stops the plan, and names `access: view`. It can be waived, because the result is right if every session has the plan's zone.
`LOCALTIMESTAMP` and `now()::timestamp` kept that shift even after cleanup, with either access. They now become the `timestamptz` that they convert.

**Test:** `DefaultAssignmentIT.defaultInTheSessionsZoneNeedsTheView`.
