# Older versions, managed services and TLS

## Problem

Most published moves start from an older major version on a managed service. Release 0.3.0 refused version 16. It also refused every provider, because it read privileges from
`pg_roles` and compared the providers' own roles. A review had listed 17 assumptions that did not match PostgreSQL, PgBouncer or the providers' documents. No managed service could be reached.

## Version 16

| Difference | Options | Choice |
| --- | --- | --- |
| No `invalidation_reason` | A function per version, or `wal_status = 'lost'` | The latter, which every version sets for an invalidated slot |
| `pg_logical_emit_message` cannot flush | A branch, or a transactional message in a transaction of its own | The latter. An audit has one more round trip per site |
| No failover slots and no `transaction_timeout` | | `ServerVersion`. The subscriber passes `failover` to the publisher for each table's slot, so both servers must have it |
| No `MAINTAIN` | Grant it at the target to whoever had `ALL`, or ignore it | Ignore it. Nobody had that right at the source |
| Renamed catalog columns, and `stxstattarget` | | The scripts read both forms |
| No `event_triggers` | Run the driver's sessions with `session_replication_role = replica`, or warn | Warn. In such a session the driver's own `REPLICA` triggers would fire at the primary |

So the SQL scripts have no version condition of their own for version 16, and four predicates in `ServerVersion` cover the commands.

**Wrong guess.** `has_parameter_privilege` is true for a superuser even if the parameter does not exist. So the first version did not warn a superuser, and its move stopped at an event trigger that refused DDL.
Running the existing tests with 16 at the source found that.

**A limit.** `pg_dump` writes `NOT NULL column` as a table constraint for an inherited column of version 18, which 16 cannot parse. The trial restore refuses that copy. A rollback needs no dump.
The build of 16 that the tests use has no ICU, so an ICU locale across versions is untested.

## Providers

**Imitation.** A server extension with hooks would be closest to the providers' patches, but needs a compiler in CI, and the patches are not public. The imitations are SQL scripts instead. They make a privilege real and hide it from the catalog,
which is the situation that broke the driver. Their roles follow the providers' documents and published `pg_dumpall` output. The dumps showed four things that the documents did not:

- Azure's administrator had no `pg_signal_backend`.
- Azure's group owns schema `public`, and Cloud SQL's has a grant on it.
- Both grant built-in functions to their group, and `pg_dump` repeats those grants.
- Cloud SQL's agents are login roles in the administrator group, and no superusers.

**Privileges.** A check still asks the catalog first, so a stock server pays nothing. If the catalog says no, `Privilege` runs a statement that fails right after the server's privilege test and writes nothing.
A complete `CREATE SUBSCRIPTION` with a rollback would count as a catalog write, and each inspection would then cause the next one.

**Roles.**

| Option | Result |
| --- | --- |
| Map each provider's group to the target's | Every owner, grant and `CONNECT` entry would need a translation in both directions, also inside the seal. Rejected |
| Ignore the providers' roles completely | An application that reaches its tables through the group would lose access at the cutover. Rejected |
| Ignore them unless one owns or is granted a user's object; then require an ordinary role of that name | Chosen. It costs the user one command |

From version 16, whoever creates a role becomes a member of it, with neither `INHERIT` nor `SET`. Those memberships had made every role of the server count as used.

**A bug that the Azure imitation found.** Without a superuser, `ALTER TABLE ... OWNER TO` needs the new owner to have `CREATE` on the schema, and a dump grants that last. So no database moved in which a schema and its objects had different owners, on any server.
The restore now grants `CREATE` early, and revokes it if the source lacks it.

**The roles in the seal's hash.** Finding the roles that can use the database takes 1.25 ms, where hashing all roles took 0.07 ms. That is the mean of 200 calls with 200 tables and 50 roles, in one run at a load average of 43 on 32 cores.
Each site computes that hash while the last commits cross the link.

## TLS

Each server opens the subscription's connection by itself, with its own files. A wrong path had shown only after the whole copy. The check before the start now creates a subscription at each site and rolls it back. The statement is a parameter and its error is caught,
so the password stays out of the server's log. The server logs one warning for the missing publication; only a superuser could suppress it.

## Runs by hand

| Servers | Tests | Result |
| --- | --- | --- |
| 16 at site a, 18 at site b | 81 tests of a move | One found the missing warning for a superuser, and one the trial's warning in the log. Two used syntax of version 17 themselves |
| 16 at both sites | 80 tests of audits, failovers, seals, promotion and new operations | All passed |
| 15 | 258 test runs of a table change | All passed but the 17 that start a move, and one that uses a setting of version 16 |

## The 17 mismatches

| # | Mismatch | Resolution | Test |
| --- | --- | --- | --- |
| 1 | RDS has no `REPLICATION` attribute | The privilege is tried | `ManagedServicesIT` |
| 2 | Azure cannot set `max_slot_wal_keep_size` | A warning that the plan can waive | `ManagedServicesIT`, `WaiverIT` |
| 3 | Cloud SQL's users have other attributes and memberships | Ignored for members of an administrator group. The database's owner must still be equal, and `CREATE DATABASE` can choose it | `ManagedServicesIT` |
| 4 | Event triggers were refused | They move. Version 16 needs a waiver | `OrdinaryObjectsIT`, `ServerVersionsIT` |
| 5 | Extensions' configuration tables were refused | They move | `OrdinaryObjectsIT` |
| 6 | Materialized views, slots and publications had to be dropped | Views move. **Open:** a user's slots and publications are still refused | `OrdinaryObjectsIT` |
| 7 | Version 19 renames `sync_error_count` | Both names are read | None: 19 is not available |
| 8 | Version 19 can raise its WAL level without a restart | No failure. The remedy, `wal_level = logical`, also works there, at the price of a restart | None |
| 9 | `so_reuseport` hides PgBouncer processes | Every process is switched | `PoolerIT.everyProcessOnASharedPortIsPausedAndSwitched` |
| 10 | A failed `RELOAD` prevented `RESUME` | The pool switches once the error is corrected | `PoolerIT.poolSwitchesOnceAFailedReloadIsCorrected` |
| 11 | Fixed pool names and settings | Names, sizes and `auth_user` can be chosen, and `pool_mode` is checked. A provider's own pooler is not supported | `TwoTierRouteIT` |
| 12 | URL forms were refused | libpq's forms are accepted | `ConnectionFormsIT`, `DatabaseUrlTest` |
| 13 | The subscriber got the control node's paths and address | `subscription_*` parameters, and a trial connection | `ConnectionFormsIT.databaseMovesOverVerifiedTls` |
| 14 | `has_parameter_privilege` misses a provider's permission | The `SET` is tried | `ManagedServicesIT` |
| 15 | Any superuser's session closed the gate | A provider's superuser does not count. Any other still does, because it may be an application that would read stale rows. An agent needs only `pg_monitor` | `ManagedServicesIT` |
| 16 | Any role's change aborted a seal | Only roles that can use the database are hashed. With a grant to `PUBLIC`, that is still every login role | `SealWorkIT.onlyRolesThatUseTheDatabaseChangeItsHash` |
| 17 | Aurora may refuse `pg_walfile_name` | One third-party report says that it does. The driver tries it once, and otherwise uses only the server's start time. The statistics call `pg_current_wal_lsn` only with logical replication on | `ManagedServicesIT` |

Still unverified on Aurora: `pg_current_wal_insert_lsn`, `pg_current_wal_flush_lsn` and `pg_copy_logical_replication_slot`, which a move calls. The check before the start tries the first two.
