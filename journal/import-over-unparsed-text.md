# A restore stopped at a row with unparsed text

**Found by** an independent test of import and export.

**Symptom.** `import --replace` failed on every run, without a key, once a client had given an unparsed address to a row that had none in the export.

**Cause.** A PUT was validated against an empty row, but the store validates it against the live one.

**Fix.** Validation reads the live row unless the PUT is valid over any row. With `--replace`, a patch in the same batch clears the text first. A delete in its place would lose dropped columns.

An independent test of the fix found that a required old column cannot be cleared. The patch then writes a placeholder, which the same batch replaces.

**Test.** `RestoreIT`, `ImportValidatorTest`.
