# Checks with an id, a severity and a remedy

**Problem.** About 90 refusals were anonymous strings, built by `format()` in SQL. None could be looked up or waived. `plan check` found the remedy by splitting at the last
semicolon, which is wrong for a name that contains one. The analysis of function bodies refuses some harmless functions, and the only way out was to rewrite them.

**Options.**

| Option | Result |
| --- | --- |
| Keep the texts in SQL, and add an id column | The smallest change. But the severity and the manual's list would be spread over nine scripts, and no test could enumerate them. Rejected |
| One class per check, each with its own query | About 90 round trips instead of 9 for each inspection, which a gate repeats per shard. Rejected without a measurement |
| One enum with the texts; each script returns `(id, text[])` | Chosen. A test compares the enum with the manual's headings |
| Waive on the command line | The gates repeat the checks days later, under another leader. The plan's text is already in the control log, so the waiver is in the plan |

**Severity.** A check is a warning if it judges a function by its text and a miss would fail visibly or the user can judge it better, or if it guards only availability
(`unbounded-slot`, `unsynchronized-slots`, `connection-limit`). A warning still stops the migration until it is waived, so the defaults are as safe as before.
A waiver can name one object. Waiving only by id would also hide a harmful function that is created later; `WaiverIT` covers that.

**Wrong guess.** The id was first a suffix of the one-line form. A remedy often ends in SQL that a user copies to the end of the line, and `TableLockIT`, which does that, failed. It is a prefix now.

**The driver's own relations.** `table-in-driver-schema` had a handwritten list of them, which every new table had to join. The list is now read from the creating scripts.

**A move without a table.** An epoch's migration belongs to a table. Making that optional would change the stored format, and every reader of it.
A plan without a table instead attaches to an entry `(all)` with no columns. No real table can have that name, and a site-only migration never reads its table.

**URLs.** pgJDBC's parser reads JDBC URLs, not libpq's, so `ConnectionStrings` splits both libpq forms. `java.net.URI` refused underscores and several hosts.
For Unix sockets, junixsocket would add native code to every node; the JDK's channel needs only a small adapter with timeouts.
