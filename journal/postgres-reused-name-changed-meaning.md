# A name that contract reused changed an old statement's meaning

**Found by:** an independent tester.

**Symptom:** In a plan that replaces a trigger, `timestamp` became `timestamptz` under the same name. After contract, an old `DELETE ... WHERE due < '12:00'` deleted extra rows, and an old update was stored 9 hours off.

**Cause:** A replaced function needs the final names at contract. That was allowed for every cast, but a literal or an operator can mean something else for the new type.

**Fix:** `plan check` refuses the reuse unless the types differ only in their size.

**Cost:** Such a change of type needs another name if the table has a trigger on the column. Withholding the name would need the plan's old triggers and their adapter until cleanup, which was not tried.

**Tests:** `CleanupIT.nameIsNotReusedAtContractForATypeWithAnotherMeaning`.
