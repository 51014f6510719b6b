# Three clients read one URL differently

**Found by** an independent tester of the connectors, and a review against the sources of libpq and pgJDBC.

| Symptom | Cause | Fix |
| --- | --- | --- |
| twoshape sent its password to a server whose certificate `psql` refused | pgJDBC verifies nothing under `sslmode=require`, and reads no `PGSSL*` variable | The variables become parameters of the URL, and `require` with a root certificate becomes `verify-ca` |
| `PGTZ`, or `options` in the URL, hid the servers' different time zones | `psql` inherited both | A child gets no such variable, and defaults are read without `options` |
| With `PGHOSTADDR` or `PGSERVICE`, `pg_dump` could reach another server | Only libpq reads them | Each variable that would choose another server, or add a check that pgJDBC lacks, is refused. A child gets the address that Java has resolved |
| Among several hosts, a primary with a read-only default was rejected, and one host's password went to all | pgJDBC chose the host | `ServerConnection` tries each host with its own password, and tests `in_hot_standby`. Children and the subscription get only that host |

An empty `PGPASSWORD` no longer hides the password file, which is also searched under `HOME` and for a socket's directory.

**Wrong guess.** We took `PGHOSTADDR` to be unused, but the local benchmark set it to send a site's child programs across the emulated link. Passing the resolved address does the same.

**Remaining.** Without a UTF-8 locale, a password that is not ASCII reaches a child damaged, and the login fails.

**Cost.** With several hosts, a child program costs one more login, and the stream follows a failover only once a control leader has rewritten the subscription.

**Tests.** `DatabaseUrlTest`, `ConnectionFormsIT` and `PostgresConnectionsIT.clientSettingsHideNoDefaultAndWeakenNoConnection`.
