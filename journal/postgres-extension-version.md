# A move changed an extension's version and owner

**Found by** an independent review of the promises. The owner was found while writing the test.

**Symptom.** After `ALTER EXTENSION ... UPDATE` at the primary alone, the `catalog` gate stayed open, so a cutover removed the extension's new functions. The copy also
installed the target's default version, and made the driver's role the owner, so the former owner could not update or drop the extension. An index's storage parameters were not compared.

**Cause.** `pg_dump` writes neither version nor owner, and the comparison skipped the version because two servers can offer different ones.

**Fix.** The copy creates each extension through `twoshape.create_extension`, which keeps the version if the target offers it, and a trusted extension's owner if that role may create it.
A version differs if the target has an update path to the source's, so the gate's remedy always exists. Index parameters are compared like a table's.

**Rejected.** Requiring equal versions: after a move from 17 to 18 no statement could open the gate for a rollback.

**Tests.** In `CatalogComparisonIT`: `extensionIsRestoredWithItsVersionAndOwner`, `extensionThatOnlyTheSourceUpdatedIsNamed`, and a case of `changeIsNamedAndChangesTheHash`.

**Cost.** If the new primary has a later version that the old site also offers, a rollback waits until you have updated the old site.

**Open.** Tablespaces and the storage and statistics settings of columns are not compared (`differenceInAColumnsStorageIsNamed`). No answer depends on them. Not attempted:
a restore normalizes them, by the target's default tablespace and by inheritance, so comparing them could refuse equal schemas.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.
