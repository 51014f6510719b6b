# A subscription stores the other site's password (open)

**Found by** a review of the project's documented limits.

**Symptom.** During a move, a superuser or a physical backup of one site has the driver's password for the other.

**Cause.** PostgreSQL requires the password in the connection string of a subscription whose owner is no superuser.

**Failed attempts,** on version 18. With `passfile` it answered `Non-superusers must provide a password in the connection string`, and `password_required = false` is for superusers only.

**Further attempts,** in plain SQL on version 18.6:

| Attempt | Result |
| --- | --- |
| The driver creates a role for the stream, with a generated password that detach invalidates | `permission denied to create role`. With `CREATEROLE` it worked, and that role, without any grant, read a table's rows from a slot of its own |
| `scram_client_key` and `scram_server_key` beside a dummy password | PostgreSQL accepted the subscription. But those keys alone log in as the driver's role |

A separate role would protect the tables from writes, and make old backups harmless. It was not built, because it cannot be the default: it needs `CREATEROLE` and a line in `pg_hba.conf`, and each seal would have to spare it.

**Why no default can avoid it.** The apply worker reconnects without the driver, so the catalog must hold a secret, and for an ordinary owner that must be a password that the publisher asks for.
It logs in as a role with `REPLICATION`. The driver's role cannot create another, so that role is its own. A role has one password, so the driver cannot invalidate the stored one without invalidating the operator's.

**Test.** `MoveKnownIssuesIT.noSubscriptionStoresTheDriversPassword` is expected to fail.
