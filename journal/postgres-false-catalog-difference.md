# The catalog gate reported a difference between equal schemas

**Found by** an independent test of the PostgreSQL move.

**Symptom.** A column generated as `status IN ('new', 'packed')` from a `varchar` kept the gate closed without end.

**Cause.** The parser rewrites the printed form of that expression, so a restored one prints differently.

**Fix.** Where two expressions differ as text, one server parses and prints both, in a transaction that is undone, and those results are compared.

**Test.** `CatalogComparisonIT.restoredSchemaIsEqualAlthoughItsExpressionsPrintDifferently` has such an expression in nine kinds of object.

**Rejected.** Each site's text at the copy as a baseline. A move that 0.2.0 began has none, contract changes the text, and it would hide a restore that is itself wrong.

**Found in the fix.** A restore gives an attached partition `DEFAULT NULL`, and an extension's operator families differ between versions 17 and 18. Neither counts as a difference.
