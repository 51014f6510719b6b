# A trigger that no inspection saw changed a verified row

**Symptom.** An `ENABLE ALWAYS` trigger was created and dropped while no control node ran. It changed a row at the standby. The drop restored the table's fingerprint, so the cutover served that row.

**Options.**

| Option | Why not |
| --- | --- |
| An event trigger | It needs a superuser |
| A row trigger at the standby that looks for other triggers | It slows every applied row |
| The server's count of dropped triggers, in each fingerprint | The driver drops its own triggers at phase changes, so every table would be compared again each time |

**Fix.** Each inspection records the existing triggers and indexes. The server's count of deleted catalog rows must rise by no more than the number of recorded objects that are gone. Otherwise the standby invalidates all its tables. A session has reported its counts when it ends, and no seal starts while a privileged session is open. The seal repeats the check. This also replaces the counts that a scan's checkpoint stored.

**Wrong guess.** The driver's own sessions reported their drops up to a second late, after the first inspection. That looked like an unseen drop, and refused a seal. Its scripts now force the report.

**Limits.** An aborted drop, or two truncations of a table with a foreign key between two inspections, causes a needless comparison. The primary's temporary indexes would do so all the time, so indexes count only between two inspections of a standby. An index that exists only between a cutover and the old primary's next inspection is therefore not found. On PostgreSQL 18, the count of conflicts still shows a change that it has hidden.

**Test:** `TransientTriggerIT`.
