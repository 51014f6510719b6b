# One row was never split, or stopped the work on all others

**Found by:** an independent tester.

| Row | Symptom | Cause |
| --- | --- | --- |
| Two clients keep updating its counter | It was never split, and a committed contract stayed pending | The update required an unchanged `xmin`, and skipped a locked row |
| Its text has 22 MB | Each control leader in turn ran out of memory | A batch was bounded in rows and in bytes, but always had one whole row |
| Its text has a byte without a UTF-8 form, in `WIN1252` | No later row was split | The query of the whole batch failed |
| Its key has such a byte, in `SQL_ASCII` | A move's verification never ended | The key was read as the bound of a range |

**Fix:**

- A row's version is a hash of the texts that Java reads. The stamp would not do, because it changes with a counter that the plan also translates.
- After a batch, one of the rows that lost gets a transaction of its own, which waits up to 50 ms for each holder of its lock. A break of four times that time follows, so a row that stays locked takes at most a fifth of the worker's time.
- `FetchedText` decides in SQL what the driver reads: at most 256 KiB, with a UTF-8 form. Other text stays unparsed, and the update copies it inside the server.
- A range ends at the next key that can be read. Sending bounds as bytes was the alternative, but stored checkpoints hold them as text.

**Costs:** Text of over 256 KiB is no longer split. A table in which no key can be read is verified as one range.

**A later fix** lets refinement name [a row whose key has no UTF-8 form](postgres-key-without-json-form.md).

**Tests:** `RefinementRaceIT.rowThatClientsKeepLockedIsSplit`, whose client commits only once another session waits; `DatabaseEncodingIT`.
`textThatIsTooLongStaysUnparsedWithoutBeingRead` at first passed without the limit, because the address translator splits no long text either. It now also bounds the bytes that a read of the rows allocates. Without the limit, a text of 20 MB took 83 MB.
