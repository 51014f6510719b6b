# Two tests failed on two cores

**Method.** The suite `unit` and about two thirds of `cluster` ran at 277f9d49 on two cores of a busy machine, for 50 minutes. Other processes could use those cores too. The suites `postgres`, `simulator` and `guards` did not run.

## The burst of reads was no burst

`BoundedMemoryIT.aBurstOfLargeReadsIsPartlyRefusedAsOverloaded` had all 1,600 reads served, and failed so in two of three further runs.
It gave the reads to a router that had not yet found the shard's leader. The test now sends one read first. In three runs, the node then served 62 to 115 reads and refused the rest. Its assertion is unchanged.

Which part of the search spreads the reads was not traced.

**Wrong guess.** That the reader kept up with the node. A reader that slept after each answer failed the test on 30 cores too.

## A seal ended a slow transaction

`PostgresRouteFaultsIT` expects no failed request unless a PgBouncer has the fault. In one of its cutovers, the routers acknowledged after 145 ms while transactions were still waiting for each other's row locks. The seal ended one, and three requests that waited in the second tier were refused.

That is the documented limit of 100 ms and four round trips, so the test can fail on a slow machine. **It is not fixed.** The test keeps its assertion, and a longer limit would lengthen the pause of every application with long transactions.
