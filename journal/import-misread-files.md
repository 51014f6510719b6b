# Import misread six kinds of file

**Found by** an independent test of import and export.

**Symptom.** Ditto marks in unquoted tab-separated text merged rows. A bare `NULL` became text, `1.250` from a German spreadsheet 1.25, and a truncated export's last value a shorter one.
The hint for Excel's text file led to the dump reader. An export without its byte order mark kept its apostrophes.

**Cause.** Each file has two readings, and the reader chose one silently.

**Fix.** Each is refused, and the message names the option that decides it.

**Failed attempt.** At first every `--null` value made the markers text. An independent test of the fix showed that `--null NULL` then stored an edited export's `\E` and `\A`. Only the empty value does that now.

**Remains.** PostgreSQL's CSV does not quote the text `\N`, which is the documented null marker; `--null ''` reads it.
An export that lost both its byte order mark and its exact header leaves no evidence.

**Test.** `ImportOptionsTest`.
