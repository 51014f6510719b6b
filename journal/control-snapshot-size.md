# A control state over 16 MiB stopped each leader that sent it

**Found by:** an independent test of the core.

**How it showed:** After 20 commands with a `file_name` of 900 KB, a control node on an empty disk made every leader exit.

**Cause:** The whole state was the header of the snapshot, and so one message.

**Fix:** It is sent in chunks. Such a name is now [refused](unchecked-request-text.md) too, but an existing log may hold some.

**Tests:** `ControlSnapshotTest`.
