# A damaged `identity.json` stopped a node at every start

**Found by:** the review of the documented limits.

**How it showed:** The node exited with a parser error, and the only remedy was an empty disk.

**Cause:** The file had no second copy. Writing it anew would let a node adopt the disk of another.

**Fix:** `identity-copy.json` holds the same content, and either file repairs the other. If both are unreadable, the error names the remedy.

**Tests:** `DataDirectoryTest`.

Damage that a running node finds in a row file or in the log [restarts it](damage-stops-running-node.md).
