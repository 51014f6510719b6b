# An assignment of DEFAULT stored null

**Found by:** two independent testers.

**Symptom:** A foreign key's `ON DELETE SET DEFAULT` stored null in both shapes, or an added column's `old_shape_value`. With a derived key, that happened once the server's ids had six digits, because the keys' triggers fire in the text order of their ids.
With `access: table`, `SET priority = DEFAULT` failed with "must not be null". Django sends it for a `db_default`.

**Cause:** A stored new column has no default until contract, because an old-shape insert would get it.

| Option | Why not |
| --- | --- |
| Refuse the action in `plan check` | The owner can add the key later, and the client's statement would still fail |
| Replace every null in a required column | A subquery that returns null would store the default without an error |
| A stored default that returns null and sets a flag | Every old insert would run it, ORMs would read it, and the row trigger takes a default for the owner's |
| **Read the statement's text** | Chosen |

**Fix:** A trigger on those columns looks for `column = DEFAULT` in the statement. An action's statement is generated, and is a line of `PG_CONTEXT`.

**A wrong first version:** It read the client's text for every null. [Earlier triggers](postgres-usage-quadratic-text.md) had shown what that costs, and a literal could have changed a nullable column.
The client's text now decides only for a required column, where the null would fail, and its literals are removed first.

**Tests:** `DefaultAssignmentIT.updateToDefaultNeedsNoView`, `derivedKeySetsTheDefault` and `ownersKeysActOnNewColumns`.

**Cost:** One more trigger call for an update of a new column that has a default. It was not measured.

**Not covered:** A default that the owner has set only on the view, for a column whose sources have none.
