# A refused signal failed a confirmation, a promotion or a seal

**Found by.** An independent tester, from failed runs of the full suite.

**Symptom.** `permission denied to terminate process` from `cluster confirm-primary`, `cluster promote` and the standby's guard. `SitePromotionIT` met it by chance.

**Cause.** Only a superuser may signal a process that has no role yet, such as a starting apply worker, or a superuser's parallel worker, which `pg_stat_activity` shows under another role. One refusal failed the whole statement.

**Fix.** `twoshape.terminate_backend` turns the refusal into `false`, and each caller waits for the process to end. The seal and the confirmation skip a worker without a role, which has not read its subscription yet. They still fail on a refusal for any other worker, because that one could skip writes.
Parallel workers are no longer listed as sessions. The first proposal, `backend_type <> 'parallel worker'`, would have hidden every session from a role without `pg_read_all_stats`, for which that column is null.

**Test.** `RefusedSignalIT` holds a worker in its start with a lock on `pg_authid`.
