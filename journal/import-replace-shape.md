# Export followed by `import --replace` erased a dropped column

**Found by** an independent test of import and export.

**Symptom.** At read-flip of a `drop_column` plan, the round trip removed that column from every row.

**Cause.** Export took the new shape. Import took the first shape that the file fitted, the old one, and replaced whole rows in it.

**Fix.** With `--replace`, a file that fits both readable shapes needs `--shape`. Preferring the default read shape would still erase the column after `export --shape v2` in dual-shape.

**Cost.** Such a file is validated twice.

**Test.** `RestoreIT`.
