# The boot record

## Problem

[Restart recovery](restart-recovery.md) treats every start as a possible old disk. Without a leader, every voter must answer.
So [one dead and one restarted replica](dead-and-restarted-replica.md) stopped their group. Five replicas, the documented remedy, did not help after a site's processes were killed:
with four of five intact replicas running, no write succeeded for 43 s, and writes resumed 2.6 s after the fifth was started.

The proof that nothing can be done assumed that all of a node's evidence is inside its backup. Memory is not.

## Options

| Option | Verdict |
| --- | --- |
| Trust the disk after a timeout, if the log's inode and birth time are unchanged | Rejected. It also covers a reboot, but a block-level restore keeps both, and an old disk must cost only time. |
| Keep each group's index, term and vote in memory-backed storage | The starting design. It misses the cases in the next table. |
| Use the record as the floor and term of an *old* disk | Not built. It would let an old disk vote at once, but would make the record the only defence of more cases. |
| System V shared memory | Rejected. No file backup can contain it, but its keys have 32 bits, and a deleted cluster would leak its segments. |
| A mapped file | Rejected. It saves one system call per fsync, but a full tmpfs then raises SIGBUS instead of an error. |
| **A file in `/dev/shm`, rewritten after each fsync, and a check by a majority** | Chosen. |

## What the record must rule out

| Case | Rule | Test |
| --- | --- | --- |
| An old disk in the same boot, or a damaged log | The log must reach the recorded length of the recorded segment. One position covers every group's votes and removals. | `BootRecordTest` |
| The same, followed by a second restart | A replica enters the record only if it matched the last record, or has caught up. | The same |
| Row files older than the log, or a lost snapshot | Opening such a checkpoint drops the log. So each group's last synced entry is recorded too, and is compared after the checkpoint is open. | The same |
| A term that was acknowledged before its sync | The term is recorded when it changes in memory. | The same |
| A truncated log | The recorded entry moves back with the log, and the segment's length still moves forward. | `RaftSimulationTest` |
| An old release or another host has run on the directory | Every process starts a segment with a random salt, so the last segment is not the recorded one. | `BootRecordTest` |
| A copy has run on this machine | The file is named after the cluster and the node, not the directory. | `BootMemoryDirectoryTest` |
| A copy runs beside the original | It finds the file locked and deletes it, so neither leaves a record. | The same |
| A copy has run on another machine, and the node returns to the original | Nothing local shows it. See below. | `BootRecordTest` |
| The record is restored with the disk | It holds the boot id, its inode and the time of its write, which must be within 250 ms of the file's change time. The clock can only reject a record. | `BootMemoryDirectoryTest` |
| A torn record | The checksum fails. The record is written before the acknowledgement, so none is missing from a whole one. | The same |
| Another local user | The directory must be this user's, have mode 700, and be no link. A user who creates it first only disables the record. | The same |
| A container's private `/dev/shm` | The record ends with the container, as with a reboot. | |

A kill between a new segment's write and the end of its sync would leave a last segment that the record does not name. So the record names a segment before its first write.

## Why a majority must still answer

The starting design admitted a matching replica without any message. Take a node whose address moves to a second machine with a copy of its disk, and back without a reboot.
The first machine's disk and record agree with each other, and both lack what the node acknowledged meanwhile.

So each frame carries a *lineage* id, which a process inherits only with a matching log. A matching replica waits for a majority of the voters, which any election needs anyway.
It also keeps the vetoes of learners and of the control leader's map, but does not wait for the remaining voters.

| Rule for that majority | Verdict |
| --- | --- |
| Peers remember the last 16 lineages of a node, and object to an earlier one | Built first. A peer that had rebooted, or had missed one of the two lineages, did not object. |
| **Each must have last heard from the node in this lineage** | Chosen. A peer without knowledge confirms nothing. It learns a lineage only from a process that no longer relies on its record, and forgets it at any frame of another. |

That is enough only if every process that is admitted has been heard by someone in each majority. A full poll ensures it. Admission at a leader's barrier did not, so it now waits for those answers too.
The cost is that a replica of three that reaches only the leader stays recovering, where the relay does not bridge its broken link.
The majorities must be of the same voters, so the record is not used if a peer knows of a change of voters that the disk lacks. This last rule is reasoned, and no test needs it.

`node trust-disk` skips these rules, as it skips the others. A machine that is restored with its memory is outside the fault model, as before.

## Measurements

- **Real processes.** With five replicas, all processes of a site were killed, and all but one store node were started again. The first write succeeded 0.1 s after the nodes answered HTTP requests.
- **Cost.** One update took 2.4 to 3.5 µs of CPU time with 8 groups, and 5.6 to 6.8 µs with 64, in four rounds of 100,000 after a warm-up. There is one update per fsync of the node's log, not per write. Throughput was not compared.
- **Simulation.** 1,000 seeds of `simulate` passed, with 1,633 faults that restarted processes and 1,590 losses of data in the same boot. So did 1,000 seeds of each of `RaftSimulationTest`'s two workloads.
  With the comparison of disk and record removed, seed 11 breaks a Raft invariant (`GuardRemovalTest`). Random faults do not move a node to another machine.

| Rule removed | Tests of `BootRecordTest` failing, of 14 |
| --- | --- |
| The use of the record | 4 |
| The log's segment and length | 2 |
| The term | 1 |
| The last synced entry | 1 |
| Recording only recovered replicas | 1 |
| The majority's knowledge of the lineage | 3 |
| Learning only confirmed lineages | 3 |
| The answers before admission at a barrier | 1 |

Two tests at first passed without their rule. One gave the replica no state file at all, and an empty log never counts toward the majority. In the other, a frame of the isolated process evidently still reached the peer.

## A kill during the start

An independent test killed a node during its log replay, with another replica dead, and the shard stopped. The new process had replaced the file by an empty one, and wrote the record only after the replay.
It now copies the previous value at once. That is safe, because it sends no message before its own first write. A kill between the deletion and that copy still means a full recovery.
