# `plan check` refuses some harmless functions, and a change of a split's field

**Found by:** an independent test of the PostgreSQL fixes. A developer found the second.

**Symptom:** A function is refused if a joined subquery names a changed column without its table, or if one `record` holds rows of the table and later of another. A plan that replaces a field of a contracted split is refused too. Nothing changes.

**Cause:** The check of functions takes every subquery for lateral, and ignores the order of assignments. A split's constraint and triggers depend on its fields.

**Open:** No fix was tried. Each refusal names a remedy, and dropping the split's constraint unasked would end its rule for the other fields.

**Test:** The expected failures `PositionalFunctionsIT.subqueryWithoutLateralAndReusedRecordAreAccepted` and `ReplacedColumnDependentsIT.fieldOfAContractedSplitCanBeReplaced`.
