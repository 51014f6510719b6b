# One program's reader stole another's output

**Found by** the lead developer, in the log of `postgres-64-shards-stalls`.

**Symptom.** The `catalog` gate stayed closed until the run's deadline. It said that one standby lacked all 20 compared defaults, although the servers had the same configuration.
So `psql` had returned no output and the status 0. The monitor keeps that result until the catalog or the configuration changes.

**Cause.** `PostgresPrograms` reads a program's two pipes in two threads. After a success it awaited only the standard output, and called `Process.destroyForcibly()`, which closes both pipes without the readers' lock.
The other reader may have loaded its descriptor's number by then, and not yet called `read`. The number is reused at once, so that reader consumes bytes of whatever the control node opens next: another program's output, such as a part of a schema dump, a file or a socket.

**Fix.** The program is ended through its `ProcessHandle`, which closes nothing. The JDK closes the pipes after the exit, under the readers' lock. No other main source destroys a process whose pipes it reads.

**Measurement.** Eight threads ran `echo` through a copy of the method for 40 s on four cores, while the JVM was stopped for 3 ms about every 13 ms.

| Method | Runs | Empty output with status 0 | Failed to start |
| --- | --- | --- | --- |
| Before | 34,269 | 25 | 41 |
| After | 34,016 | 0 | 0 |

Without the stops, the former method had no failure in 19,356 runs.

**Test.** `PostgresProgramsTest.errorPipeStaysOpenUntilItsReaderHasEnded`. The window is a few instructions long, so the test forces it with a substitute process.

**Wrong guesses.** That `psql` exits with 0 when a seal ends its backend, and that the JDK kept the exit status of a reused process id. The run's first analysis blamed the gate's sampling for the whole wait.
