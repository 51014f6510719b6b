# The lossless gate

## Problem

Verification accepts a row if `new == up(old)`, which says nothing about what `up` dropped. On 0.1.0, `int(code)` turned `"00420"` into 420,
verified cleanly, and contract deleted the text. A count at verification is not enough either: the old shape stays writable for days afterwards,
and on each shard until the contract epoch reaches its log.

## Counting

| Option | Cost | Why not |
| --- | --- | --- |
| Scan again before contract | One more verification in every migration | Writes during that scan race it too |
| Refuse lossy writes from backfill on | None | Breaks the old application, for a loss that the operator may accept |
| Set a flag on any lossy write, and scan again if it is set | One check per write | A corrected row needs a scan of the table, and the status has no count |
| **Count in verification's scan, and log each write's difference** | Two checks per write, and one byte | Chosen |

Only the last was built; the others were rejected by reasoning. The leader computes the difference, so followers and the standby only add it, and the count
survives a cutover. A verification replaces it by its own count plus the differences since its mark.

`testing/benchmarks/run Translation`, address split, three runs on a machine with a load average of 50 on 32 cores, in ns per row:

| Step | Runs |
| --- | --- |
| Loss check | 332, 670, 306 |
| Verification's existing check | 1,639, 1,434, 985 |

So the leader's inspection of a row costs 20-47% more, and a write 0.6-1.3 us more from backfill until contract. The effect under the full load was not measured.

## The last writes

An extra epoch that refuses the old shape before contract would close the race. But it would refuse every old writer even when contract is then refused,
and add a state to the transition table and the checker. The loss fence defers only a write that would increase the count, and with a retry, not a refusal.

Each part is needed. `ProblemRowsTest` fails without it:

- Without the fence, seed 36 acknowledges a lossy write and contracts.
- A shard must not remove the fence on an order that is older than the fence, which a new leader may hold. Orders carry the highest work id for that.
- The leader must obey a fence that it has appended but not committed. Otherwise it reports 0 while a lossy write follows in its log.

If the control log loses its majority while the fence is set, lossy writes fail until it returns. All other writes continue.

## Wrong guesses

- The first check compared `down(new)` with the old value for every operation. It refused the README's example twice: rightly for the first name `Mary Ann`, and
  wrongly for a null last name, which `merge_columns` reverses to empty text beside a required column. The merged text still tells the two apart, so the check now
  splits it with nulls. Changing `down` itself would have made rows of 0.1.0 disagree.
- The orchestrator first started a verification for a migration that 0.1.0 had verified without a count. That became unnecessary once every restart repeats the verification.

## Untranslatable rows

A backfill with a failed row never finished, so the verification behind it never ran, `migrate verify` hung, and only each shard's first failure was kept. Now the backfill
finishes and the verification counts the rows that still fail, so rows corrected meanwhile are not reported. The refusal comes later, at the end of the backfill; `migrate status` still shows the first failure at once.

## The lag limit

Under load, lag is at least the link's round trip, so the fixed 250 ms stopped backfill for ever on a 600 ms link (`VerificationScheduleTest`). A setting would have left the default
wrong. The limit is now 250 ms above the fastest progress poll of the last 30-60 s. Work stops while lag is high, so queues that it caused drain and do not raise that minimum.
