# The view ignored DDL after contract

**Found by:** an independent tester.

**Symptom:** After `RENAME note TO legacy_note` and `ADD note`, the new version wrote `legacy_note`. After a swap of the table, its inserts went to the former one. A dropped view stayed dropped.

**Cause:** The view outlives contract since 0.4.0, but its repair needed the plan, and stopped at contract.

**Fix:** One SQL function builds the view from the catalog and from contract's record, at contract and at each repair. The view checks the table's name, and an insert does so in a default. While the view is missing, a read of the table fails for the new version if the table has a withheld name.

The record had only names, which the owner can now plausibly rename or reuse, so cleanup could have dropped a new column. A column's number does not survive a dump, and its index does not survive a drop. A trigger's column list survives both, so each recorded column has a trigger that never fires.

Dropping the view at contract, as the tester proposed, no longer fits: the table keeps the old columns.

**Tests:** `ContractedDdlIT`.
