# The audit of the row store for 0.5.0

**Question.** 0.4.0 and 0.5.0 add the [boot record](boot-record.md), the [delegated decision](delegated-decision.md) and [promotion](promotion.md). Do the promises still hold on real processes?
Until now, only the project's own checker had judged a promotion, so `testing/audit/promotions.py` is new.

**Promises checked.**

- P1 to P7 of the guarantees: no acknowledged write is lost, each row is linearizable in both shapes, one site accepts writes, and a stale epoch is refused.
  Backfill replaces no newer value, a cutover pauses writes for at most 2 s, a retry applies once, and a rollback keeps every write.
- A promotion loses exactly the writes that its preview declares, repeats no version, and applies no retry twice. A stopped site serves nothing afterwards, and the export prints its lost rows.
- The data of 0.3.0 opens in mid-migration, and the migration finishes.

## Runs

All ran on e3193573, except for 4 site losses on b371e98f. The machine had 32 cores and a load average of 90 to 240. No checker was the product's.

| Run | Requests | Faults | Result |
| --- | --- | --- | --- |
| `run.py --decide-at target` | 409,272 | 151, with 27 switches and 2 aborts | No violation. The slowest checked write took 1.12 s |
| `run.py --decide-at source` | 542,296 | 153, with 27 switches and 4 aborts | No violation. The slowest checked write took 1.09 s |
| The Java client, with a minority of each group failing around cutovers in both modes. Boot records were kept | 160,274 | 146, with 100 switches | No violation. The longest pause was 0.59 s |
| `promotions.py`, three runs | 343,927 | 25 lost sites, 21 promotions, 11 killed commands, 46 restarts on current, old or empty disks | No violation. All 363 lost writes were declared |
| An upgrade from 0.3.0 in backfill, and then cutovers, a promotion and contract | 38,898 | 1 lost site | No violation |
| Upgrades from 0.3.0 at a seal, at its decision, and in the purge | 14,835 | 3 further restarts | No violation |

Both runs of `run.py` had `--allow-saturated --switch-seconds 20`. The first run of `promotions.py` was checked again after two corrections of the new checker:
exported rows have no version, and a write that got only a 504 may have applied at the lost site. Planted defects make each of its three new checks fail.

These procedures also worked, without load: replacing every node of the lost site, resolving conflicting promotions, `cluster confirm-primary`,
restoring a deposed disk after the move back, and promoting while the old shape is disabled. A shard that had missed both a contract and the correction of its lossy rows kept their old values.
An export from a rebooted site that lacks a store node works after `node trust-disk`, which its error does not name.

## The one bug

`export --lost-site` printed all 24 rows of a table of which 3 were lost. An amendment that the survivor lacked had raised every row's version above the survivor's last commit.
Importing that file would have replaced the survivor's later writes with rows that were never lost. The export now compares the version of each row's last write.

The random runs missed it, because their amendments reached the standby before the site was lost. It was found by reading the code.

## Not covered

Power losses that drop unsynced writes, the Java client across a promotion, and five replicas under load.
