# Import confused two columns whose names differ in case

**Found by** an independent test of import and export.

**Symptom.** With `Balance` in dollars and `balance` in cents, a CSV round trip multiplied every value by 100.

**Cause.** A header matches in any case, but the check for a name with two meanings compared exactly.

**Fix.** The check compares as the format does.

**Test.** `RestoreIT`.
