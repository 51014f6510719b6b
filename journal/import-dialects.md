# Files that mean different things to different programs

## Problem

Release 0.1.0 changed values without an error: `""` became null, `'+15550100` lost its apostrophe, a
PostgreSQL dump kept its escapes, a correction file deleted the columns that it did not name, and
`--generate` replaced real rows.

## Decisions

**Keeping columns** needs a write that patches or inserts. Reading each row and writing it back with a
compare-and-set needs no new mutation kind, but costs a request per row, and one conflict refuses a whole
batch. The kind `UPSERT` is two conditions in `WriteEvaluator`. A row that names every column is still a PUT.
Validation reads the live row only if the outcome depends on it: the row has a version, lacks a required
column, or names part of a split column. A patch cannot remove a column, so `\A` now means "not named", as a
missing JSON member does.

**`--generate`** sends batches of inserts. After a refusal it reads the batch's keys and sends the missing
ones again. Bisecting would take two logged writes per existing row. Skipping 400,000 rows took 2.1 s.

**Apostrophes.** A cell cannot show who added its apostrophe. A new prefix or a marker column would break
programs that read exports, and 0.1.0's exports would then load wrongly. So the header decides. The first
idea, the byte order mark alone, fails because Excel writes one too; Excel ends lines with CRLF, and export
does not. A file that may be an edited export is refused until an option decides. An editor that removes the
byte order mark from an export without `_version` or markers leaves no evidence, and its apostrophes stay.

**Dumps** are never detected and then loaded: `C:\new` is valid in both readings. A file with evidence of a
dump is refused, and `--format` loads it. Real dumps of PostgreSQL 15 and MariaDB 10.11 confirmed that one
format cannot serve both: MySQL writes a carriage return and BLOB bytes unescaped, and PostgreSQL on Windows ends lines with CRLF.

## Speed

Seconds to import 400,000 rows over existing ones, alternating, on a shared machine with a load average near 25:

| File | 0.1.0 | Now |
| --- | --- | --- |
| CSV | 6.1, 4.3, 3.4 | 4.7, 4.2, 3.7 |
| JSON Lines | 4.1, 3.9, 3.9 | 4.1, 3.7, 3.7 |
| CSV with one column | 3.5, 3.2, 3.0 | 4.0, 3.4, 3.5 |

The last is slower, probably because it now logs whole rows where 0.1.0 logged only that column.
