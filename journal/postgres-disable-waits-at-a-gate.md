# A trial of contract that the plan rules out waited until its timeout

**Found by** a developer.

**Symptom.** With a trigger in `replace_dependents`, or with `rename_table`, `migrate disable-old-shape` waited at a closed `dependents` gate that nothing could open.

**Cause.** The driver reported a property of the plan as a gate.

**Fix.** `pollFault` returns it, so the command is refused at once. A dry run still shows the gate.

**Test.** `IrreversibleStepIT.planThatCannotDisableItsOldShapeRefusesTheCommand`.
