# A job's rename during `twoshape ddl` stopped the stream for good

**Found by** the project's own tests.

**Symptom.** A job renamed a partition and wrote it while a file ran. The stream stopped, and the command timed out.

**Cause.** The driver follows no partition until the standby has the file's statements, because those make differences too. But they were behind the write to the new name.

**Fix.** Beside a file, the driver follows a rename once the stream has failed twice, unless a step of the file is what fails. It leaves the set of indexes alone, because the stream may still change it.

**Remaining.** If the file also renames a partition behind that write, the driver cannot tell the two renames apart. It undoes both, and copies both tables again. The command and a cutover then passed in two trials.

**Test.** `DdlIT.jobCanRenameAPartitionWhileAFileRuns`.
