# A seal began although a table awaited its comparison

**Found by** a run of `MoveExpressionsIT` on a busy machine.

**Symptom.** Under a second after a new term began, both gates were open, and the standby then refused to drain. That costs an aborted cutover, and no data.

**Probable cause.** Each gate read the last inspection by itself. Without one, `copy-verified` is open and `catalog` is closed. If the term's first inspection arrives between the two reads, both are open although it lists unverified tables.
The time of the failure fits that, and reading the code showed no other cause. 24 further runs did not repeat it.

**Fix.** Both gates use one read.

**Test.** None forces that schedule. `MoveExpressionsIT.timeDependentChecksRefuseOnlyClients` passes through it twice.
