# Refinement could not name some rows

**Found by:** an independent tester for `jsonb[]`, and a developer for the other keys.

| Key | Symptom | Cause |
| --- | --- | --- |
| Text without a UTF-8 form, in `WIN1252` | No row was split any more, and contract stayed pending | The batch's query returned the key to the driver's session |
| An array or a composite value with a JSON null, a `jsonb[]` of arrays, or an array whose lower bound is not 1 | The row was never split | Its JSON is also that of another key |

**Fix:** The driver receives an unreadable key as a JSON string of its escaped bytes, and sends that back. Every query that returns a key does so, also those of verification and `migrate rows`.
An array or a composite value is stored in the queue as its text. Entries of earlier releases still match, because `jsonb_to_record` accepts both forms.

**Cost:** `migrate rows` prints an array key as `"{1,2}"` instead of `[1, 2]`.

**Tests:** `DatabaseEncodingIT.rowWhoseKeyHasNoUtf8FormIsRefined`, `KeyChangeIT.rowsWhoseKeysHaveTheSameJsonAreBothRefined` and `rowWhoseKeyHasAnArrayOfTheJsonValueNullIsRefined`.
