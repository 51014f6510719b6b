# One build, and the suites side by side

**Problem.** CI took 39 minutes on 32 cores. It ran 27 modules in sequence, forked 46 compilers from Maven on Java 17, and built three times.
On a machine without PostgreSQL, `mvn verify` passed while it skipped every test of the driver.

| Compilation alone, 2 cores | CPU | Wall |
| --- | --- | --- |
| Maven on Java 17, forked compilers | 936 s | 641 s, with other load |
| The same, with only the first JIT tier in the forks | 458 s | 400 s |
| Maven on JDK 25, no forks | 451 s | 246 s |

**Options.**

| Option | Result |
| --- | --- |
| `mvn -T1C verify` | `cli` depends on `postgres` and on the simulator, so its tests would still wait for theirs |
| Move the long suites into leaf modules | `cli` also needs the test classes of `postgres`, and each leaf would repeat its module's test dependencies |
| `mvn install`, then one Maven per module | Two checkouts would test each other's jars |
| JUnit's console launcher | It would repeat each module's Surefire configuration |
| Build once, then one Maven per suite with a profile that writes no build file | Chosen: `run-tests` and the profile `prebuilt` |

The suites' class patterns are complements of each other, so a new class cannot be left out, and a suite that runs no test fails.
The simulator's suites run at the lowest priority, because they have no real clock. Only `GuardRemovalTest` keeps the first JIT tier.

**First run,** on 32 cores shared with other builds, in seconds: build 125; PostgreSQL 17 63; simulator 292; PostgreSQL 295; guards 353; unit tests 402; clusters 659; then the isolated test 20.
The load average reached 168, because both simulator suites sized their thread pools for the whole machine. They now see a quarter of the cores each.

**Later runs.** Beside eight other builds, at a load average of 180, two timing-sensitive tests failed: a certificate that lives for 6 s, and a dashboard that met an election. With two light jobs beside it, both passed:
build 117 s, unit tests 450 s, PostgreSQL 404 s, guards 473 s. The cluster suite is the longest, so it got 6 threads on 32 cores instead of 4. It saturates the machine by itself, with up to 129 runnable threads.

Blaming the other builds was a wrong guess: the certificate's test failed again with only the suites running. It waited 20 s for its first message and took 30 s, so its set-up had outlasted the certificate.
It now makes one TLS connection before the lifetime starts, and the cluster suite waits for the unit tests.

`--quick` took 266 s at a load average of 40, of which 232 s were the unit tests, which Maven runs in the order of the modules' dependencies. On an idle machine it took 168 s.
The whole of `.ci/run` then took 671 s: build 60, unit tests 107, PostgreSQL 218 and clusters 401.
