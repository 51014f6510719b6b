# A bypass of the trigger before its version was recorded

**Problem.** `MoveBypassIT` lost a value: a write with the trigger disabled, just after a cutover, was gone after a rollback and a discard. It failed once under load, and then in both its cases on an idle machine.

**Cause.** The driver notices a trigger that was disabled and enabled again by comparing its catalog version with one in the function's comment. Only `ShapeMaintainer` wrote that comment, some time after an installation or a site copy.
At the new primary, the comment still had the other site's ids, so the change was invisible. The maintainer used to win that race. Since a shard's inspections run in turn, with the awaited ones first, a whole cutover can pass before its next step.

**A wrong first fix.** I assumed that the record existed, and let the cutover's inspection insert only the bypass. Both cases still failed. A printed comment showed the cause.
That fix also wrote at every inspection, which probably kept the inspection due and the maintainer from running.

**Decision.** Nothing safe may depend on when the maintainer runs.

- An installation records its triggers' versions in its own transaction.
- The inspection before a cutover runs the maintainer's trigger repair at both sites, between its two catalog hashes. A later change of a trigger changes the hash, and the seal refuses it.

**Also found.** The trigger that protects a partition of a table which 0.2.0 contracted could be created just after the owner had moved that table back, and would then have stayed. Its script now checks the schema under the lock.
`MovedTableIT` met that race once, and no test forces it.
