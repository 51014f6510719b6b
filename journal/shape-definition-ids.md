# Binding readers to a shape's definition

## Problem

After a rollback to baseline, a second plan can reuse the name `v2` with other columns. Requests carried only the
name, so an export that ran across the second expand wrote the renamed column as absent, and exited 0.

## Options

Reasoned, not measured. Only the last was built.

| What a reader is bound to | Drawback |
| --- | --- |
| Nothing; a name can never be reused | A corrected plan would need new application code. |
| The epoch | Every phase change would end every export. |
| The migration attempt | Restarting the same plan would stop correct readers, and contract removes the attempt. |
| The column ids | A discard renumbers them, and a rename keeps them. |
| A hash of the names, types and nullability, in the order of the column ids | A changed expression keeps the id. |

A changed expression changes values, as a write does, and a scan was never a snapshot. The order of the ids catches a
plan that exchanges two names.

Replies with rows carry the id, and later requests send it back. The shard compares it where it resolves the name,
after deduplication, so a retry still gets its first answer. A bound handle's writes carry it too: a `put` that was
built for the old columns would remove the new ones.
