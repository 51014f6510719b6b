# Command start-up

`migrate status` should answer in under a second. The first version took 1.3 to 1.8 s, although the
request itself takes milliseconds.

All figures are from a 32-core machine under a load average near 80, as the mean of three runs against 64
shards, so only the ratios matter.

| Variant | CPU time | Wall time |
| --- | --- | --- |
| Serial collector, C1 only, only the named subcommand loaded | 2.03 s, 2.35 s | 1.67 s, 1.81 s |
| And: compile thresholds x10, native reflection accessors, no picocli probes for Groovy, `java.sql` and `java.time` | 1.34 s | 1.43 s |
| Those flags and a dynamic CDS archive | 0.92 s | 1.07 s |
| Those flags and an AOT cache | 0.82 s | 1.02 s |

The wrong guess was class loading. Either cache alone saved only about a fifth of the CPU time. A profile
then showed half of all samples in the C1 compiler, which compiled picocli and Jackson methods that were
about to go unused.

CDS won over the AOT cache: it costs about 1.3 s to create instead of 4.7 s, and is nearly as fast.
`-XX:+AutoCreateSharedArchive` failed in practice. The first run happened to be an error exit, so the archive held a quarter
of the classes, and the JVM never rebuilt it. The script then kept the archive of a successful run only.

## Second round

With CDS the command still took about a second, and the first one, which wrote the archive, over two. These runs alternate
on 11 reserved cores of a busy machine, against 64 shards; five or six runs each.

| Variant | Wall time | CPU time |
| --- | --- | --- |
| CDS | 1.03-1.28 s; first run 2.83 s | 0.94-1.09 s |
| And: JSON readers built on a second thread, only the named `migrate` subcommand loaded | 0.80-0.98 s | 0.82-1.00 s |
| That code with an AOT cache at a fixed address (chosen) | 0.77-0.95 s | 0.72-0.94 s |
| That code with no cache, as in a first run | 1.06-1.26 s | 1.25-1.46 s |

A background process now writes the cache after the first `cluster start` or `migrate` command, so its cost no longer
matters. Training it without a cluster, by parsing arguments only, gained nothing over CDS: the HTTP client and the
formatting were missing. A static CDS archive, huge pages and disabling bytecode verification gained nothing measurable.

More than half of the remaining time is picocli. Its classes are Java 5 bytecode, which the AOT cache of JDK 25 skips.
