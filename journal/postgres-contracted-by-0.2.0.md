# A table that 0.2.0 contracted lacked the required field triggers

**Found by** an independent test of the upgrade.

**How it showed.** `UPDATE ... SET address_unparsed = NULL, unit = '1'` erased a row's only address. A statement that named a partition in `public` still worked, and the changelog's `DROP VIEW` failed.

**Cause.** Only contract creates `twoshape_required_*` and moves the partitions, and the upgrade skipped contracted tables.

**Fix.** `ContractUpgrader` creates the triggers once per database. The epoch has the required fields. The split's check constraint leads to the table and its columns, also after `SET SCHEMA` or a column's rename.
It also finds a renamed table, unless a second table has a constraint of that name.

The partitions are an upgrade step. 0.2.0 left them in their schema, so the new version and its maintenance jobs may name them there, and the driver cannot tell those from a straggler.

**Test.** `UpgradeRemediesIT.contractedTableGetsTheMissingRequiredFieldTriggers` and `renamedTableGetsTheMissingRequiredFieldTriggers`.

**Remains.** The table's next plan reads its shape from the catalog, which does not record the translator. If 0.2.0 has started one, the required fields are unknown, and the table stays as it is.
Guessing them from the columns' names could refuse a custom translator's valid writes. A renamed table whose constraint is ambiguous stays too, as does one that the driver's role can no longer alter.
`UpgradeKnownIssuesIT` shows the later plan and the partitions.
