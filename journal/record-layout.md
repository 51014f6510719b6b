# The record layout

## Problem

Each read, write, backfill, verification and purge passes through the mapper, and most touch few of
a row's columns. Both shapes must be read and written atomically.

## Options

Sizes are for generated shipments, whose record averages 294 bytes. Only the last option was built.

| Layout | Size with both shapes | Drawback |
| --- | --- | --- |
| One encoded row per shape | about 590 bytes (calculated) | Untouched columns are stored twice. |
| Cells by column name | about 440 bytes (calculated) | A rename rewrites every row, and a type change needs a second name. |
| Cells by column id | 344 bytes; 300 after purge (measured) | Ids must never be reused. |

A cell has a two-byte header if its content is short. Shapes share the id of an untouched or renamed
column, so such cells are copied without decoding. A cell whose id is in no readable shape is
dropped by any write, so a discard needs no plan.

## Speed

Nanoseconds of thread CPU per row: the median of 9 passes over 100,000 rows, with the range over
three runs. Old and new ran side by side on a machine with a load average of 40 on 32 cores; one run
of the first version at half that load took 1,255 ns for backfill.

| Operation | First version | Tuned (b9b2c39, plus grammar fixes) |
| --- | --- | --- |
| Address split alone | 1,050-1,184 | 674-768 |
| Backfill | 1,781-1,866 | 1,351-1,470 |
| Verify | 1,546-1,754 | 1,426-1,576 |
| Insert with translation | 2,024-2,510 | 1,592-1,827 |
| Patch of an untouched column | 381-580 | 272-399 |
| Purge | 306-380 | 258-306 |
| Read, old shape | 336-362 | 324-362 |
| Read, new shape | 561-596 | 527-618 |

The changes, each added to the one before, as medians of three noisy runs:

- Skipping the phrase lookup unless a token starts or ends some phrase: split 971 to 842.
- Reusing a per-thread output buffer: purge 329 to 255.
- Reading each character once in the tokenizer: split 872 to 791, within the noise.

The aim of well under 1 µs is missed wherever the address is split. The profile is flat: encoding has
10% of the samples, and tokenizing about a quarter. The next step would be to scan UTF-8 bytes and
copy fields as ranges, without Strings. That needs a second, byte-level translator interface, and
came later ([migration-speed](migration-speed.md)).

Import reads its file twice, to validate it before writing. Without a cluster, on 4 threads of the
same loaded machine, a million rows took 4.3 s as CSV and 4.6 to 6.2 s as JSON Lines, start-up
compilation included. The aim of 500,000 rows/s is not shown.
