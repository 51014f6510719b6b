# Verifying PostgreSQL rows by the range

**Problem.** Verification and the loss scan together ran at 54,000 rows/s. A digest of one site reaches 2 million. The migrating table was read three times at the primary. Each row called a function with an exception handler, and went to Java with a JSON key.

**Options.**

| Option | Result |
| --- | --- |
| Trust the row stamp | Rejected. It would not show a wrong conversion, which is what verification is for |
| Maintain the loss count in the trigger, and skip the second scan | Not built. It adds to each write, and that scan also finds mismatches |
| Hash each text column by itself, and print only the others | 0.8 instead of 1.35 µs per row. Chosen |
| Hash the binary form of the other columns | 0.2 µs less, but that form contains type ids, which differ between the sites |
| One array of all texts and fields | 0.67 µs per row. `string_agg` takes 0.15, but cannot tell a separator from a value |

**Decision.** One aggregate returns a range's digest, its lossy count, and an array that Java splits again. The standby computes its digest at the same time. The translation is inlined, and the exact function runs only for a row whose bytes differ from its result. The aggregate can only confirm a range. After any doubt or error, the old row-by-row check decides, so it finds what it found before. Differing digests are computed once more before rows are fetched, because most differences are writes on their way.

**The next bottleneck.** With eight workers, the aggregate took only 27% of their time. Finding a range's end reads its rows, and after a conversion it also prunes their pages. One worker at a time did that. A sample of 0.25% of the pages now divides the table into parts, whose ranges are found in parallel. Results still count in key order, so the stored position stays one key.

[The measurements](postgres-bulk-measurements.md) have the rates.
