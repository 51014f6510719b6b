# Import skipped its shape check after a rollback

**Found by** an independent test of import and export.

**Symptom.** An export of the new shape was imported in the old one at baseline, which multiplied its values by 100.

**Cause.** The check compared the writable shapes, of which there is one below dual-shape.

**Fix.** It compares the readable shapes.

**Remains.** After contract or discard, nothing shows that a file was exported in the retired shape.

**Test.** `RestoreIT`.
