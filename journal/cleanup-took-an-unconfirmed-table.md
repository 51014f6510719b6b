# Cleanup took another table than its prompt had named

**Found by:** an independent tester.

**Symptom:** The prompt named `notes`. Another operator cleaned that up meanwhile, and the answer `y` then cleaned up `orders`, whose old version could still return.

**Cause:** The request had neither the table nor the epoch, so the leader selected the latest table anew. Detach's prompt was not tied to its epoch either.

**Fix:** Cleanup sends the table and the epoch that it has shown, and detach the epoch.
The epoch alone would not do: a purge ends with an epoch of its own, so `advance --to contract` followed by `cleanup` would fail at random. During a purge, only the table is sent.

**Tests:** `PostgresCleanupIT`. Detach's part has no test.
