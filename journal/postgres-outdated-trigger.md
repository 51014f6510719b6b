# The owner's DDL outdated the trigger and the view

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A changed type, key name or default failed every insert, and an added column was missing in the new shape.

**Cause:** Both were generated once per phase.

**Fix:** They are generated again when a hash of the table's definitions changes. The trigger's condition names the sources, so PostgreSQL refuses to change their types.

**Test:** `ConversionIT.triggerAndViewFollowTheOwnersDdl`.

**Costs and alternatives:** The first fix dropped the view to rename a column, which lost its defaults or failed on a dependent. It now renames in place. A [renamed key](postgres-key-rename.md) needed more.
