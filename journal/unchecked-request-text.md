# A request's text forged a log line, or filled the history

**Found by:** an independent test of the HTTP API.

**How it showed:** A newline in the operator's name started a new line in the node's log. A `file_name` of 900 KB was stored in the history, which is part of every control snapshot.

**Cause:** Only the lengths of the id and the operator were checked.

**Fix:** `RequestValidator` bounds each text that is stored, and refuses control characters. A stored refusal is cut at 8,192 characters, and the logged action has its control characters replaced.

**Tests:** `RequestValidationTest`.
