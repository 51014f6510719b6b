# Node processes

**A node has no shutdown path.** It must survive SIGKILL anyway, so a clean shutdown would be a second,
less tested way to stop. `cluster stop` kills, and a failed write or fsync halts without a retry. The cost is a log replay at each start.

**Founding is a one-time marker.** "Bootstrap if the directory is empty" lets a wiped node found a second
group, and a `--bootstrap` flag ends up in a service file. The marker is deleted durably before the node
sends anything. That leaves one hole: an operator can copy the pristine output of `cluster init` to a
replaced machine. Founders therefore run restart recovery too, which makes such a copy just a very old disk.

**`node run` calls `execv`.** JVM options depend on the memory setting, which only Java code reads. A child
process would leave a second JVM per node and hide the node from `kill -9`; computing the options in the
shell would duplicate them.

**Ports are leased.** Binding port 0 gives an ephemeral port, which any outbound connection can take while
the node is down, and addresses are part of the replicated cluster map. Probing a random low port races
with other clusters and ignores stopped ones. A lease lasts while the cluster directory exists. The first version
assumed that ephemeral ports start at 32768, and a node lost its port on a machine where they start at 16384. The range now comes from `/proc`.

**A pid is not an identity.** Before any signal, the process's command line must hold the node and cluster ids.

The first real start found a bug: the log's first tick ran before its first
segment was prewritten, and read an empty list. The test for a failed write first used `ulimit -f` under
ZGC, whose heap is a file, so the JVM never started.
