# Row store issues that stay open in 0.5.0

Each was examined in the code, and has an expected-failure test. No fix was built for any of them.

| Issue | Fix considered | Why not | Test |
| --- | --- | --- | --- |
| A lossy write waits behind the loss fence while the control log is down | Accept it, and let the purge [keep its old value](restored-purge-skips-gates.md) | Contract could then pass a lossy row without `--accept-loss`, and the status would not show the kept value. A delay is the smaller harm | `ProblemRowsTest` |
| Keyed writes get 504 after all clocks were fast | Expire sessions by log position | A key without a trusted time could not be told from an evicted one, so it [could apply twice](future-session-bytes.md) | `ClockSkewScheduleTest` |
| The shapes disagree after a conflicting write below dual-shape | Derive the outputs, and keep the displaced value aside | The new shape would then not read back an acknowledged value. [One of three promises](conflicting-write-after-rollback.md) must give way | `WrittenValuesTest` |
| A row on which `up` fails is unreadable in the new shape | Require a fallback for each operation | That refuses valid plans of 0.4.0, and a fallback is a value that nobody wrote | `WrittenValuesTest` |
| An export of a retired shape imports in the remaining one | Record the shape in the file | Such an export and a right file for the remaining shape can have the same bytes, so no reader of today's files can tell. A new field changes the documented format for every consumer | `RestoreIT` |
| The status does not show kept values | Count them | The count needs a replicated scan result, and a difference in each later write | `ProblemRowsTest` |
