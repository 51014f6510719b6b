# An old-shape write after a rollback replaced a value of the new version

**Found by** an independent test of the row store's values.

**How it showed.** A transform gives `net_g = net * 1000` and `gross_g = (net + tare) * 1000`. The new version wrote 1,750 g, which the old shape shows as 1 kg.
After a rollback below dual-shape, the old version patched `tare`. No value of `gross_g` alone makes the shapes agree, so the write derived every output, and 1,750 g became 1,000 g without a report.
A save of a row that an amendment had failed on did the same, and turned 5,000 g into 50,000 g.

**Cause.** Three promises conflict for such a write: the old version keeps working, no written value is lost, and the shapes agree. The [first fix](transform-independent-columns.md) gave up the second.

| Option | What it gives up | Needs |
| --- | --- | --- |
| Refuse the write, as in dual-shape | The rollback no longer frees the old version from the plan | Nothing |
| Replace the value, and keep a copy until discard | The new shape reads 1,000 g until an operator restores the value | A new kind of cell, `migrate rows --overwritten`, a count, a gate, and a way to dismiss a copy |
| Keep the value, and make the new shape unreadable | Reads and scans of the new shape fail, and nobody can see the value that was kept | Nothing |
| **Keep both written values, and count the row as failed** | The shapes of that row disagree until it is corrected | A fallback in `RecordConverter` |

Only the last was built. An amendment can already leave a row whose written values disagree, so its listing (`migrate rows --failed`), its gate (verification keeps the read flip closed) and its correction all exist.
The record format is unchanged: the write sets the mark of a failed translation, which keeps a replaced plan from translating it.

Dual-shape is not held for such rows, because both versions can use them there. The old version may also keep writing such a row in dual-shape, since that adds no failed row.
A new-shape write that changes the transform's columns must make the shapes agree. A save that changes nothing resolves nothing, since it would silently drop the old version's write.

**Tests.** `WrittenValuesTest.conflictingWriteAfterARollbackKeepsAnIndependentValue`, `conflictOutlastsOtherWritesAndAttemptsUntilItIsCorrected` and `correctingSaveAfterARollbackReadsBack`.
`ModelAgreementTest` compares the checker's model with the store over random conflicting patches and amendments.
It writes no null there: a failed row is translated again at each read, which turns a null that a write added to an absent derived column back into an absent one. That predates this change, and no value differs.

## PostgreSQL

PostgreSQL had the same loss, and `ConflictingWriteIT` reproduced it in two forms: the conflicting update, and an untranslatable update that the old version later corrected. Both turned 1,750 g into 1,000 g.

A PostgreSQL row has one origin for each transform, and no mark for each column. A conflict is therefore a row with a negative origin whose shapes disagree, which the listing and the verification already report.
The remaining question was how a later attempt knows that it must not derive the sources of such a row again.

| Option | Verdict |
| --- | --- |
| Leave the row unconverted | It holds dual-shape, so the new version could not correct the row |
| A mark in the stamp | Every write of another translation, and every change of the layout, would have to carry it over |
| Never derive the sources of a partial transform again | An amendment that replaces another transform by a partial one would make each written row a conflict |
| **Compare the expressions of the row's attempt with the current ones** | Chosen. The epoch has the earlier plans, and equal expressions derive nothing new |

An untranslatable update used to set the origin to null, which forgot that a client had written the targets. It now stores origin 0, keeps the independent targets, and derives each other target that it can.
The row is unconverted, so it is unreadable in the new shape and holds dual-shape.

The trigger also restored targets that were only derived. That changed nothing for a client's write, but it refused the repair of a row that had been updated with the triggers disabled. It now restores targets only if a client wrote them.
