# Cleanup dropped the split's check

**Found by:** `PostgresSmokeIT`, once. The benchmark was then changed to add the check itself, and an independent review listed that as a bug of the product.

**Symptom:** After `migrate cleanup`, a patch of `unit` was stored beside unparsed text. The row then held two partial addresses. Before cleanup, the same patch was refused.

**Cause:** Cleanup dropped every check whose name starts with `twoshape_`, so that the schema would equal that of an offline change. But this check is part of the new shape.

**Fix:** Cleanup renames it to `TABLE_COLUMN_check`. The benchmark and the manual no longer add their own.
The trigger that requires a street when the text is cleared still ends at cleanup. It calls a function of schema `twoshape`, which the owner may then drop.

**Cost:** A later plan that drops a field must name the check in `drop_dependents`, as for any other check.

**Tests:** `CleanupDumpIT.fieldBesideUnparsedTextIsStillRefused`. The offline schema of that class and of `MovedTableIT` now has the check.
