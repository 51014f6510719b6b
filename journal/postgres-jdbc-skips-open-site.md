# JDBC's first connection failed after a rollback

**Found by** an independent tester of 0.4.0.

**Symptom.** With the manual's URL, the first connection after a switch failed, although the other site was open.

**Cause.** pgJDBC skips a host for `hostRecheckSeconds` after a refusal. No server can change that.

**Fix.** The manual's URL has `hostRecheckSeconds=0`. Each connection then tries the first host, also while that is closed.

**Test.** `JdbcRouteIT`, which reads the URL from the manual. Its first version passed without the fix, because the test's own logins as the superuser made pgJDBC forget the refusal.
