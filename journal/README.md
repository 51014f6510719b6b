<!-- Generated by journal/generate-index. Edit that script, not this file. -->
# The journal

Each entry records one design decision, measurement or bug, with the options that lost and the wrong guesses.
An entry describes the system as it was at the time. [The manual](../docs/README.md) describes it as it is now.

## Read these first

1. [Expand/contract and the translation rules](expand-contract.md): why every write stores both shapes.
2. [The cutover protocol](cutover-protocol.md): how only one site accepts writes.
3. [The PostgreSQL driver](postgres-driver.md): how those two ideas map to PostgreSQL.
4. [A row stamp decides which shape a statement wrote](postgres-row-stamp.md): how a trigger tells the two application versions apart.
5. [Contract in place, and a separate cleanup](postgres-contract-in-place.md): why the old shape ends in separate steps.
6. [The site copy of a PostgreSQL shard is a parallel bulk job](postgres-parallel-copy.md): how a database reaches the other site.
7. [The PostgreSQL cutover over a 30 ms link](postgres-two-tiers.md): where a cutover's pause goes, and how two PgBouncers shorten it.
8. [The main job on PostgreSQL, with all parts together](postgres-main-job.md): what happened when all parts ran together under load.
9. [Restart recovery](restart-recovery.md): why a node on an old or empty disk cannot lose a write.
10. [How the checker decides, and what it cannot see](history-checker.md): how the promises are checked.

## Decisions and measurements

### PostgreSQL: cutovers and routing

- [A health check for clients without PgBouncer](postgres-health-check.md)
- [What a PostgreSQL write pause spends its CPU time on](postgres-pause-profile.md)
- [What the databases' own statements cost in a write pause](postgres-pause-statements.md)
- [A router's pools pause together](postgres-pools-pause-together.md)
- [Why `postgres-64-shards` collapsed on busy hosts](postgres-remote-route-collapse.md)
- [The route with many shards, and under faults](postgres-route-at-scale.md)
- [The PostgreSQL cutover over a 30 ms link](postgres-two-tiers.md)
- [The driver's work inside a PostgreSQL write pause](postgres-work-in-the-pause.md)

### PostgreSQL: failures and restores

- [Promotion on PostgreSQL](postgres-promotion.md)
- [A restarted PostgreSQL primary needed a control leader](postgres-restart-without-leader.md)
- [A restored PostgreSQL primary whose standby is ahead](postgres-restored-primary.md)

### PostgreSQL: background work and measurements

- [The PostgreSQL benchmark's own share of the write pause](postgres-bench-corrections.md)
- [The benchmark on PostgreSQL](postgres-bench.md)
- [Measurements of PostgreSQL's bulk work](postgres-bulk-measurements.md)
- [Converting PostgreSQL rows without the row trigger](postgres-direct-conversion.md)
- [PostgreSQL's scans and quiet period continue in a new term](postgres-durable-progress.md)
- [Frameworks on PostgreSQL](postgres-frameworks.md)
- [Where the PostgreSQL main job's time goes, before and after the cutover's changes](postgres-main-job-before-and-after.md)
- [The main job on PostgreSQL, with all parts together](postgres-main-job.md)
- [Many PostgreSQL shards on few cores](postgres-many-shards.md)
- [Pacing PostgreSQL's bulk work by the applications' latency](postgres-pacing.md)
- [A cursor for the refinement queue](postgres-queue-cursor.md)
- [PostgreSQL's main job on separate machines](postgres-separate-machines.md)
- [One controller and one report per PostgreSQL shard](postgres-shard-controller.md)
- [Commits that stall during PostgreSQL's bulk work](postgres-wal-stalls.md)
- [Bulk work on the other control nodes](postgres-workers.md)
- [The cost of a write during a table change](postgres-write-cost.md)

### PostgreSQL: moves

- [Users' publications and slots in a move](consumers.md)
- [Vacuuming a table beside its conversion](postgres-conversion-vacuum.md)
- [DDL and partitions during a move](postgres-ddl.md)
- [Ordinary objects move without a change by the user](postgres-ordinary-objects.md)
- [The site copy of a PostgreSQL shard is a parallel bulk job](postgres-parallel-copy.md)
- [Verifying PostgreSQL rows by the range](postgres-range-verification.md)
- [Proving the stream from the WAL, and commit markers only before a seal](postgres-stream-audit.md)
- [Older versions, managed services and TLS](postgres-versions-and-providers.md)
- [Sources of version 15 and 14](sources-before-version-16.md)

### PostgreSQL: table changes and the driver

- [An attempt to split inside the client's transaction (failed)](postgres-atomic-split.md)
- [The audit of PostgreSQL's main job for 0.5.0](postgres-audit-0.5.0.md)
- [Contract in place, and a separate cleanup](postgres-contract-in-place.md)
- [Defaults and properties of new columns](postgres-derived-defaults.md)
- [The PostgreSQL driver](postgres-driver.md)
- [A trigger of another table that uses a replaced column](postgres-implicit-functions.md)
- [The driver turned a short delay into a long write pause](postgres-installer-priority.md)
- [Widening an integer key on PostgreSQL](postgres-key-widening.md)
- [The default lock timeout follows the holders' age](postgres-lock-timeout-default.md)
- [Where a PostgreSQL migration's time goes](postgres-migration-time.md)
- [Indexes and constraints of new columns](postgres-new-objects.md)
- [Old columns keep their names until cleanup](postgres-old-names-until-cleanup.md)
- [Types, required columns, keys and table names](postgres-operations.md)
- [Old snapshots on a replica without feedback](postgres-replica-snapshot-barrier.md)
- [A row stamp decides which shape a statement wrote](postgres-row-stamp.md)
- [Races between the driver's steps, commands and DDL](postgres-scheduler-races.md)
- [Several tables in one plan](postgres-several-tables.md)
- [An update that assigns only a stored column is refused](postgres-stored-write-guard.md)
- [The new version uses the table](postgres-table-access.md)
- [Usage evidence leaves the clients' query path](postgres-usage-evidence.md)
- [Where the main job's time goes on 64 PostgreSQL shards](postgres-where-the-time-goes.md)
- [Checks with an id, a severity and a remedy](typed-checks.md)

### Tests, tools and measurements

- [The baseline](baseline.md)
- [What counts as a cutover's pause](cutover-measurement.md)
- [Cutovers with mirroring and the decision at the target](cutover-measurements.md)
- [Findings of the fault tests on real processes](fault-test-findings.md)
- [How the checker decides, and what it cannot see](history-checker.md)
- [Independent audit](independent-audit.md)
- [Why the full test run failed now and then](intermittent-test-failures.md)
- [Preparing the third run on 1,000 machines](large-cluster.md)
- [The load generator, and how pause and migration time are measured](load-generator.md)
- [Review of the tests that were loosened before 0.2.0](loosened-tests.md)
- [One path through the manual](manual-structure.md)
- [One build, and the suites side by side](parallel-build.md)
- [Performance of 0.1.0](performance-0.1.0.md)
- [The audit of the row store for 0.5.0](row-store-audit-0.5.0.md)
- [What broke on separate machines](scale.md)
- [The simulator, and what it found](simulator-findings.md)
- [Two tests failed on two cores](tests-on-two-cores.md)
- [Fixing the causes of the pauses on 1,000 machines](thousand-machines-fixes.md)
- [The row store on 1,000 machines](thousand-machines.md)

### Plans and translators

- [The postal-address translator](address-translator.md)
- [Correct and bounded CEL functions](cel-functions.md)
- [Disabling the old shape, and cleanup, as epochs](disable-old-shape-and-cleanup.md)
- [Expand/contract and the translation rules](expand-contract.md)
- [The lossless gate](lossless-gate.md)
- [Ordinary saves, and rules across plans](ordinary-saves.md)
- [Compiling a plan before expand](plan-compilation.md)
- [Binding readers to a shape's definition](shape-definition-ids.md)
- [Translating a row once per site](translate-once.md)
- [A version floor for attempts](version-floor.md)

### Cutovers and promotion

- [The backlog before and after a cutover](cutover-backlog.md)
- [The cutover protocol](cutover-protocol.md)
- [Deciding a cutover at the target](decision-at-target.md)
- [Delegating a cutover's decision to the target](delegated-decision.md)
- [A failover inside a cutover](failover-in-a-cutover.md)
- [Fencing and version stamps](fencing-and-version-stamps.md)
- [The first cutover](first-cutover.md)
- [Mirrored requests](mirrored-requests.md)
- [Mirroring only to the cold shards](mirroring-per-shard.md)
- [The pause bound on 1,000 simulated machines](pause-bound-at-scale.md)
- [Promoting the surviving site](promotion.md)
- [A switch under load](switch-under-load.md)
- [Schedules for the unexplained pauses](unexplained-pauses.md)

### Clients, HTTP and the command line

- [Abandoned writes: resume by request id, abort before a later write](abandoned-writes.md)
- [Import, export and other commands](bulk-commands.md)
- [Finding a new leader from the client](client-failover.md)
- [The client under overload and in a switch](client-overload.md)
- [Routing around a leader that one client cannot reach](client-relay.md)
- [The structure of the client's routing](client-routing-structure.md)
- [Client sessions: a watermark instead of registration](client-sessions.md)
- [What a command's result promises](command-outcomes.md)
- [Command start-up](command-start-up.md)
- [Exactly-once retries over HTTP](http-idempotency.md)
- [Files that mean different things to different programs](import-dialects.md)
- [The pause of an app server that is short of CPU](starved-client.md)

### Raft, recovery and the control log

- [The boot record](boot-record.md)
- [Bootstrap guard](bootstrap-guard.md)
- [A control node's heap](control-heap.md)
- [Control traffic at 1,000 nodes](control-plane-scale.md)
- [Elections under load](elections-under-load.md)
- [Gate states and the epoch gap](gate-states-and-epoch-gap.md)
- [A disk that hangs](hung-disk.md)
- [Balancing leaders by request rate](leader-balance.md)
- [A control leader that could not reach the databases kept leading](leader-without-database-routes.md)
- [Membership changes and lost disks](membership-changes.md)
- [Own Raft or a library](own-raft.md)
- [Recovery from a partition](partition-recovery.md)
- [Restart recovery](restart-recovery.md)
- [A restored site was confirmed as the primary](restored-site-confirmation.md)
- [Recreating a standby](standby-recreation.md)
- [A restarted node warms up before it leads](warm-up-before-leadership.md)

### Storage and background work

- [Why background work delays requests, and how it is paced](background-pacing.md)
- [Bulk work and the log's fsync](bulk-work-and-fsync.md)
- [Pacing the catch-up after an outage](catch-up-pacing.md)
- [Sections that are compressed, and move unchanged](compressed-sections.md)
- [Filling the link with the site copy](copy-at-link-rate.md)
- [Resuming a site copy](copy-resume.md)
- [Files of different ages, failed fsyncs and unreadable sectors](disk-faults.md)
- [One durable transfer for snapshots and site copies](durable-transfer.md)
- [Pacing that puts latency first](latency-first-pacing.md)
- [What a migrated row costs](migration-cost.md)
- [How backfill and purge store rows, and how they are paced](migration-layout.md)
- [Where a migration's time goes, and what it costs requests](migration-speed.md)
- [Pacing by what the work causes](pacing-by-cause.md)
- [Purging by deleting files](purge-by-deletion.md)
- [Runs that are split by key range](range-split-runs.md)
- [The record layout](record-layout.md)
- [One retained log for followers and the standby](retained-log.md)
- [Row store issues that stay open in 0.5.0](row-store-open-issues.md)
- [One write-ahead log per node](shared-log.md)
- [Replacing RocksDB](storage-engine.md)
- [The cost of writing rows to RocksDB](storage-write-path.md)
- [Copying and inspecting away from the leader](work-on-followers.md)

### Nodes, the network and the request path

- [Limits on availability that remain](availability-limits.md)
- [Stalls from the collector and the session table](collector-pauses.md)
- [Holding the full load](data-path.md)
- [Where the row store's main job spends its time](dovetail-on-42-machines.md)
- [The interface between the orchestrator and a database](driver-seam.md)
- [Half-broken machines](half-broken-machines.md)
- [A hot shard's writes collapsed after a burst](hot-shard-collapse.md)
- [Hot shards, and more than one core per node](hot-shards.md)
- [A node that was seconds behind kept its shards, or got them all back at once](node-behind-on-requests.md)
- [One process per node](node-identity.md)
- [A node's memory over time](node-memory.md)
- [Node processes](node-processes.md)
- [Routing around a broken link](node-relay.md)
- [Waits on the request path](request-latency.md)
- [Transport threading](transport-threading.md)
- [Did the row store's write latency rise since 0.2.0?](write-latency-since-0.2.0.md)

## Bugs

### PostgreSQL: cutovers and routing

- [Clients got errors after RESUME](pgbouncer-interrupted-login.md)
- [Only one of several PgBouncer processes was switched](pgbouncer-processes.md)
- [Under socket activation, only one PgBouncer process was switched](pgbouncer-socket-activation.md)
- [The router kept PgBouncer from stopping](pgbouncer-waits-for-router.md)
- [A cutover failed after its decision](postgres-both-sites-closed.md)
- [After an upgrade, a cutover could precede the driver's new tables](postgres-cutover-before-upgraded-streams.md)
- [A fault inside a cutover can leave both sites closed (open)](postgres-cutover-outage.md)
- [A cutover reverted DDL](postgres-cutover-reverts-ddl.md)
- [DDL just before a seal passed the catalog gate](postgres-ddl-before-seal.md)
- [A delegated CONNECT grant failed every seal](postgres-delegated-connect.md)
- [The primary kept a CONNECT grant to the driver's role](postgres-driver-keeps-connect.md)
- [A session of a dropped role survived the seal](postgres-dropped-role-survives-seal.md)
- [A failover could undo a cutover](postgres-failover-undoes-cutover.md)
- [A leader that froze inside a seal paused writes for over 2 s](postgres-frozen-leader-pause.md)
- [A new CONNECT grant opened the standby](postgres-grant-opens-standby.md)
- [A lagging replica aborted each seal, with every gate open](postgres-lagging-replica-aborts-seals.md)
- [No gate noticed a router of 0.4.0](postgres-outdated-router.md)
- [The router left a pool paused](postgres-router-leaves-pool-paused.md)
- [The router did not pause after a restart of PgBouncer](postgres-router-misses-pause.md)
- [A router that could not log in at one site kept its pool paused](postgres-router-without-a-login.md)
- [Two routers lost an update of their pool file](postgres-routers-lose-pool-file-update.md)
- [A cutover stopped the reverse stream for 5 s](postgres-seal-ends-new-worker.md)
- [A seal reported an error for commits that had applied](postgres-seal-interrupts-commit.md)
- [A seal that waited for a lock delayed its own abort](postgres-seal-waits-for-a-lock.md)
- [SET CONSTRAINTS blocked every seal, or failed in a read-only transaction](postgres-set-constraints-blocks-seal.md)
- [The standby answered reads during its copy](postgres-standby-open-during-copy.md)
- [A write at the standby reached the primary just after a seal](postgres-standby-write-after-seal.md)

### PostgreSQL: failures and restores

- [An abandoned copy blocked detach](postgres-abandoned-copy-blocks-detach.md)
- [A copy of the files from before a cutover accepted writes](postgres-file-copy-accepts-writes.md)
- [One frozen host of a URL stopped the stream for minutes](postgres-frozen-host-holds-logins.md)
- [A leader that freezes at a rollback's decision lengthens the pause](postgres-frozen-leader-at-rollback.md)
- [A frozen control leader's connections stopped its successor](postgres-frozen-leader-holds-connections.md)
- [A frozen standby delayed detach by two minutes](postgres-frozen-standby-delays-detach.md)
- [A control leader's crash stranded the copy](postgres-leader-crash-strands-copy.md)
- [A lost standby blocked contract and detach](postgres-lost-standby-blocks-exit.md)
- [The lost slot of one table's copy was not reported](postgres-lost-table-slot.md)
- [A promoted replica that had missed the seal accepted writes](postgres-promoted-replica-accepts-writes.md)
- [Refinement undid a write that cleared a field](postgres-refinement-restores-cleared-field.md)
- [pg_restore duplicated the control row](postgres-restore-duplicates-state.md)
- [A restored control node of a PostgreSQL cluster had no way forward](postgres-restored-control-node.md)
- [A former primary that is restored from a dump has no fence (open)](postgres-restored-dump-has-no-fence.md)
- [A cutover opened a standby that had been restored from a snapshot](postgres-restored-standby.md)
- [A cleanup or discard inside `pg_restore` was recorded without effect](postgres-step-inside-pg-restore.md)
- [A failover to the target's synchronous replica lost commits](postgres-target-failover-loses-commits.md)

### PostgreSQL: background work and measurements

- [A generated key lost every entry of the queue](postgres-generated-key-loses-queue-entries.md)
- [PgbenchIT failed beside other tests](postgres-pgbench-fails-under-load.md)
- [With timestamptz in the key, refinement undid a cleared field](postgres-queue-key-settings.md)
- [The database's settings broke the subscription's workers](postgres-worker-settings.md)

### PostgreSQL: moves

- [A PostgreSQL move could not be amended after a detach](postgres-amendment-after-detach.md)
- [A busy table kept the copy from starting, and a rollback from finishing](postgres-busy-table-blocks-move.md)
- [The view ignored DDL after contract](postgres-contracted-view-ignored-ddl.md)
- [Converting a partitioned table under writes crashed PostgreSQL 18](postgres-conversion-crashes-server.md)
- [Conversion let a write skew commit under `SERIALIZABLE`](postgres-conversion-hides-write-skew.md)
- [Conversion changed generated columns and index entries](postgres-conversion-rewrites-other-columns.md)
- [migrate throttle did not slow the copy](postgres-copy-ignores-throttle.md)
- [A new copy kept the loss fence of a cancelled contract](postgres-copy-inherits-loss-fence.md)
- [A copy kept failing on a `NOT VALID` constraint that the standby already had](postgres-copy-meets-unvalidated-constraint.md)
- [The copy stayed at 99%, and status named no problem](postgres-copy-stops-silently.md)
- [A move lost the settings of a role with CREATEROLE](postgres-createrole-settings.md)
- [A database's timeouts made the copy repeat without end](postgres-database-timeouts-stop-copy.md)
- [Routine DDL kept an epoch pending](postgres-ddl-blocks-commands.md)
- [`twoshape ddl` broke a published table](postgres-ddl-breaks-published-table.md)
- [A concurrent drop of an index failed its table's updates](postgres-ddl-identity-drop.md)
- [A write that spanned a rename changed its meaning at the standby](postgres-ddl-spanning-writer.md)
- [A cutover lost the values that DDL had written](postgres-ddl-values-lost.md)
- [DDL during a copy stopped the move of a table with a NOT VALID constraint](postgres-deferred-constraint-stops-copy.md)
- [Detach trusted a primary that was restored from before the copy](postgres-detach-trusts-early-backup.md)
- [A table that was dropped before its copy stopped the move](postgres-drop-during-copy.md)
- [A cutover lost rows whose replication origin had been dropped](postgres-dropped-origin-loses-rows.md)
- [A renamed enum label left different values at the sites](postgres-enum-rename-diverges.md)
- [Inserts of equal rows held the verification](postgres-equal-rows-hold-verification.md)
- [An event trigger wrote the subscription's password to the log](postgres-event-trigger-logs-password.md)
- [An expired row of the migrating table is not converted](postgres-expired-row-fails-conversion.md)
- [A move changed an extension's version and owner](postgres-extension-version.md)
- [The catalog gate reported a difference between equal schemas](postgres-false-catalog-difference.md)
- [Verification reported a mismatch between equal tables](postgres-false-keyless-mismatch.md)
- [A backup of the standby took the slot, and a cutover lost a commit](postgres-gap-without-heartbeats.md)
- [The catalog gate advised DDL for the driver's own trigger](postgres-gate-advises-ddl-for-own-trigger.md)
- [A generated column had another value at the target](postgres-generated-column-depends-on-session.md)
- [Replacing a generated column's function changed values](postgres-generated-column-function.md)
- [Starting a move failed the application's updates](postgres-generated-replica-identity.md)
- [A cutover changed the value of a generated column](postgres-generated-value-differs.md)
- [An index made the standby skip plain updates and deletes](postgres-index-hides-rows-from-stream.md)
- [A background job could wait at a detached standby](postgres-job-outlives-a-detach.md)
- [The standby deleted another row than the client had](postgres-keyless-delete-hits-other-row.md)
- [Commit markers accumulated although a control leader ran](postgres-markers-accumulate.md)
- [A slot's mirror had other changes than the slot](postgres-mirror-differs-from-slot.md)
- [move_table_back hid a table that 0.2.0 had once contracted](postgres-move-back-after-upgrade.md)
- [Moving a partitioned table back deadlocked with clients](postgres-move-back-deadlock.md)
- [Moving a table back before a detach stopped the stream](postgres-move-back-stops-stream.md)
- [Moving a contracted table back took more than SET SCHEMA](postgres-move-back.md)
- [No move worked on PostgreSQL 17](postgres-move-on-version-17.md)
- [A check that read the clock through two functions stopped the copy](postgres-nested-clock-check-stops-copy.md)
- [A new standby database admitted its owner](postgres-new-standby-admits-owner.md)
- [A table created at both sites blocked the purge and the rollback](postgres-new-table-blocks-detach.md)
- [The driver's own constraint blocked a move back](postgres-own-constraint-blocks-move-back.md)
- [A row that changed partitions lost its new-shape values](postgres-partition-move.md)
- [The subscription's password reached logs and statistics](postgres-password-in-logs.md)
- [A new password stopped the stream](postgres-password-rotation.md)
- [A promotion's preview promised commits that were lost](postgres-preview-reads-own-heartbeat.md)
- [The remedy for a differing table did not work for the plan's own](postgres-recopy-of-plan-table.md)
- [A slot that was dropped and created again hid a lost commit](postgres-recreated-slot.md)
- [A gate's remedy opened a copy that had already diverged](postgres-remedy-keeps-diverged-copy.md)
- [A job's rename during `twoshape ddl` stopped the stream for good](postgres-rename-beside-ddl.md)
- [A plan that renamed a generated column could not contract](postgres-renamed-generated-column.md)
- [Conversion skipped deferrable constraints and references to the table](postgres-replica-role-skips-constraints.md)
- [Writes under a replication origin never reached the target](postgres-replication-origin-writes.md)
- [A database with over 50 relations could not move back after contract](postgres-reserved-names-block-move-back.md)
- [Roles and settings differed after a cutover](postgres-roles-differ.md)
- [One row stopped the conversion](postgres-row-stops-conversion.md)
- [The schema's copy differed from the source](postgres-schema-copy-differs.md)
- [The servers' time zones differed](postgres-server-defaults-differ.md)
- [The standby's log got a warning at every poll](postgres-standby-log-warnings.md)
- [A write at the standby reached the primary just after an upgrade](postgres-standby-write-after-upgrade.md)
- [A write at the standby overwrote rows of the primary](postgres-standby-write-reaches-primary.md)
- [A subscription stores the other site's password (open)](postgres-stored-password.md)
- [A straggler's edited copy of a row lost its edit](postgres-straggler-copy-without-triggers.md)
- [Status had no working remedy for two causes of a stopped stream](postgres-stream-remedies.md)
- [One statement stopped the stream, and status named no problem](postgres-stream-stops-silently.md)
- [A synchronous replica caps the stream below the write rate](postgres-synchronous-replica-caps-stream.md)
- [A test's outdated replica sometimes took the standby's slot](postgres-test-replica-takes-slot.md)
- [A time-dependent check stopped the copy](postgres-time-dependent-check-stops-copy.md)
- [A TRUNCATE during the copy stopped the move for good](postgres-truncate-during-copy.md)
- [A standby that missed the upgrade stopped its stream](postgres-upgrade-without-standby.md)

### PostgreSQL: table changes and the driver

- [A message advised a statement that reopened the old shape](postgres-advice-reopened-old-shape.md)
- [A corrected `down` lost the client's value](postgres-amendment-reaches-old-shape-late.md)
- [An archive function stored another column's value](postgres-archive-function-matches-by-position.md)
- [An assignment of DEFAULT stored null](postgres-assignment-of-default.md)
- [An audit trigger failed every insert from expand on](postgres-audit-trigger.md)
- [An edit at baseline discarded the fields that a client had written](postgres-baseline-edit-loses-fields.md)
- [A BEFORE trigger recorded the previous address](postgres-before-trigger-outdated-row.md)
- [A bypass of the trigger before its version was recorded](postgres-bypass-before-first-record.md)
- [A self-referencing cascade failed an update of the view](postgres-cascade-sets-write-flag.md)
- [A CEL plan kept the range of a sequence's default](postgres-cel-default-range.md)
- [A changed default briefly needs USAGE on its type's schema (open)](postgres-changed-default-privileges.md)
- [A plan was refused for the driver's own trigger](postgres-check-blames-own-trigger.md)
- [A check on the current date stops the stream](postgres-check-depends-on-time-zone.md)
- [A column default hid the writer's shape](postgres-column-defaults.md)
- [Column grants failed in the new shape](postgres-column-grants.md)
- [ALTER COLUMN TYPE is refused for a column that the plan does not read](postgres-column-type-change.md)
- [A comment made a move refuse a generated column](postgres-comment-resembles-clock-call.md)
- [The driver took all of a server's connections](postgres-connection-exhaustion.md)
- [`plan check` refuses some harmless functions, and a change of a split's field](postgres-conservative-plan-refusals.md)
- [Contract deleted the value of an update with disabled triggers](postgres-contract-after-disabled-trigger.md)
- [Contract broke another table's trigger](postgres-contract-breaks-function.md)
- [Contract passed its gates, and every insert then failed](postgres-contract-breaks-schema-users.md)
- [Contract never took effect with thousands of tables](postgres-contract-lock-table.md)
- [A table that 0.2.0 contracted lacked the required field triggers](postgres-contracted-by-0.2.0.md)
- [The gate counted dead link connections](postgres-dead-link-connections.md)
- [A default and its sequence could not be dropped together](postgres-default-dependencies.md)
- [A default of now() was shifted with `access: table`](postgres-default-in-session-zone.md)
- [A default on an added column overwrote old-shape inserts](postgres-default-on-added-column.md)
- [An application's role ran SQL as the driver](postgres-default-privileges.md)
- [The view changed the value of a default](postgres-default-truncation.md)
- [Deferred refinement lost fields, and contract left text unparsed](postgres-deferred-refinement.md)
- [Contract committed although a view read a replaced column](postgres-dependent-view-in-new-schema.md)
- [A view on the new shape blocked rollback and contract](postgres-dependent-view.md)
- [A derived constraint acted at another moment than its original](postgres-derived-constraint-timing.md)
- [A derived foreign key deleted a row of the old version](postgres-derived-key-deletes-failed-row.md)
- [A derived check depended on the session's time zone](postgres-derived-object-meaning.md)
- [An update of only an added column was acknowledged and dropped](postgres-direct-update-acknowledged.md)
- [A trial of contract that the plan rules out waited until its timeout](postgres-disable-waits-at-a-gate.md)
- [Contract did not wait for a disconnected replica's old snapshot](postgres-disconnected-replica-reads-null.md)
- [A move left a domain's check NOT VALID](postgres-domain-check-not-valid.md)
- [A setting of the driver's role hid different time zones](postgres-driver-setting-hides-default.md)
- [A dropped column did not get the plan's default](postgres-dropped-column-default.md)
- [A plan that dropped an identity column failed every new insert](postgres-dropped-identity-default.md)
- [A check failed on an object that was dropped while it ran](postgres-dropped-object-in-check.md)
- [After DROP DEFAULT on the view, a new-shape insert lost its values](postgres-dropped-view-default.md)
- [After DROP COLUMN ... CASCADE, new-version reads got the old shape](postgres-dropped-view-reads.md)
- [Dual-shape stayed pending after a scan had restarted](postgres-dual-shape-stays-pending.md)
- [An empty address in the main job's test](postgres-empty-address-in-a-test.md)
- [A table partitioned by the hash of an enum was never copied](postgres-enum-hash-partitions.md)
- [A restored PostgreSQL primary was steered from the control log](postgres-epoch-replay.md)
- [The example plan joined every address in US order](postgres-example-join-order.md)
- [The shipped address plan was refused](postgres-example-plan-refused.md)
- [The export of a lost site failed on one value, and changed others](postgres-export-changes-values.md)
- [Three lines of output were false on PostgreSQL](postgres-false-status-lines.md)
- [Foreign key checks kept contract waiting](postgres-foreign-key-usage.md)
- [A stated remedy failed every write](postgres-foreign-state-remedy.md)
- [A seal began although a table awaited its comparison](postgres-gates-read-two-inspections.md)
- [The plan check named harmless functions](postgres-harmless-functions.md)
- [The new version created tables that hid existing ones](postgres-hidden-tables.md)
- [An implicit cast depended on the session's time zone](postgres-implicit-cast.md)
- [After contract, the owner could not create an index](postgres-index-after-contract.md)
- [A move reordered an inheritance child's columns](postgres-inherited-column-order.md)
- [A move lost the comment on a partition's constraint](postgres-inherited-constraint-loses-comment.md)
- [A start was refused while a repair committed](postgres-installation-not-found.md)
- [CREATE INDEX CONCURRENTLY lost updates of a table without a key](postgres-invalid-index-skips-updates.md)
- [JDBC's first connection failed after a rollback](postgres-jdbc-skips-open-site.md)
- [A row whose key held the jsonb value null was never refined](postgres-json-null-key.md)
- [Renaming a key column failed writes, and emptied the queue](postgres-key-rename.md)
- [A key update hid a lossy row from contract](postgres-key-update-hides-loss.md)
- [A key update skipped refinement](postgres-key-update-skips-refinement.md)
- [Refinement could not name some rows](postgres-key-without-json-form.md)
- [A PostgreSQL cluster's control leader lost its term without a fault](postgres-leader-loses-term.md)
- [Locks that block clients had no common bound](postgres-lock-deadlines.md)
- [The table-lock gate missed index builds and prepared transactions](postgres-lock-gate-holders.md)
- [Overlapping transactions starved a rollback](postgres-lock-starvation.md)
- [A logical WAL sender counted as a physical replica](postgres-logical-sender-taken-for-replica.md)
- [The gate `lossless` stayed closed for 270 s](postgres-loss-scan-never-ends.md)
- [One action of a `MERGE` hid the field that another omitted](postgres-merge-hides-omitted-field.md)
- [PostgreSQL 18 counts the table's and the view's reads in one entry](postgres-merged-statement-statistics.md)
- [A removed column's name bound to another table's column](postgres-name-binds-to-outer-column.md)
- [A natural join of two migrating tables returned no rows](postgres-natural-join.md)
- [A NOT NULL domain failed every insert](postgres-not-null-domain.md)
- [With `access: table`, an insert of null had the old shape](postgres-null-insert-has-old-shape.md)
- [After contract, an old insert of null got the default](postgres-old-insert-of-null.md)
- [Expand breaks a prepared SELECT * and COPY without columns](postgres-old-shape-limits.md)
- [One row was never split, or stopped the work on all others](postgres-one-row-stops-refinement.md)
- [Three clients read one URL differently](postgres-one-url-three-clients.md)
- [An open `GRANT` on the target database kept both sites closed](postgres-open-grant-blocks-handover.md)
- [Another table's column kept `shape-quiet` closed](postgres-other-tables-column-holds-gate.md)
- [The owner's DDL outdated the trigger and the view](postgres-outdated-trigger.md)
- [The database owner's pg_dump failed from the first migration on](postgres-owner-backup-fails.md)
- [A partial save passed its guard after a write through the view](postgres-partial-save-after-view-write.md)
- [A partial save passed its guard if the query text hid the column](postgres-partial-save-query-text.md)
- [After a second start, an update replaced an independent value](postgres-partial-transform-restart.md)
- [A partition that was renamed twice stopped the stream](postgres-partition-renamed-twice.md)
- [shape-quiet missed writes to partitions](postgres-partition-usage.md)
- [A pending contract refused a foreign key's action](postgres-pending-contract-refuses-key-action.md)
- [A phase change committed, and then stayed pending](postgres-pending-phase-change.md)
- [The plan check advised granting a superuser's role](postgres-plan-check-advises-superuser-grant.md)
- [The router wrote a pool file that PgBouncer could not read](postgres-pool-file-unreadable.md)
- [A pool stayed full of connections to the closed site](postgres-pool-keeps-dead-connections.md)
- [The router kept a pool at another cluster's database](postgres-pool-of-another-cluster.md)
- [The driver's settings stayed on a pooled connection](postgres-pooled-url.md)
- [A dropped column's bytes outlive the purge on PostgreSQL](postgres-purged-bytes.md)
- [shape-quiet counted any statement that contained the table's name](postgres-quiet-gate-word-match.md)
- [`shape-quiet` counted time that no sample covered](postgres-quiet-period-gaps.md)
- [shape-quiet missed a rare reader](postgres-rare-reader.md)
- [The new shape was unreadable in expand and after a rollback](postgres-read-only-shape.md)
- [A partition that was attached again kept outdated values](postgres-reattached-partition.md)
- [Recurring reconnects held a rollback](postgres-reconnects-starve-rollback.md)
- [After ENABLE TRIGGER, address changes missed the new shape](postgres-reenabled-trigger.md)
- [Refinement stored a field that violated a foreign key](postgres-refinement-skips-foreign-key.md)
- [Five connection forms that work in `psql` were refused](postgres-refused-connection-forms.md)
- [A refused signal failed a confirmation, a promotion or a seal](postgres-refused-signal.md)
- [A promotion lost every row of a partition that was being copied again](postgres-renamed-partition-copied-again.md)
- [The standby dropped the rows of a renamed partition](postgres-renamed-partition-dropped.md)
- [A repair of the view erased the evidence of disabled triggers](postgres-repair-hides-disabled-triggers.md)
- [One table's failed repair stopped another's refinement](postgres-repair-isolation.md)
- [Renaming a replaced column fails every write (open)](postgres-replaced-column-renamed.md)
- [A replaced function kept `shape-quiet` closed](postgres-replaced-function-holds-gate.md)
- [A replaced trigger saw a changed default instead of the inserted value](postgres-replaced-trigger-changed-default.md)
- [After a replayed contract, no command listed the failed rows](postgres-replay-lists-no-failed-rows.md)
- [A replica's snapshot from before the conversion read null](postgres-replica-snapshot-reads-null.md)
- [Reads failed on a replica with pg_temp first in the search_path](postgres-replica-temporary-schema.md)
- [Reserved names turned function calls into casts](postgres-reserved-name-casts.md)
- [Triggers and functions computed with the wrong unit](postgres-reused-column-name.md)
- [A name that contract reused changed an old statement's meaning](postgres-reused-name-changed-meaning.md)
- [A rollback needed the lock until an upgrade had had it](postgres-rollback-before-upgrade.md)
- [A rollback waited for pg_dump](postgres-rollback-during-dump.md)
- [A rollback during a commit stall left the new shape writable](postgres-rollback-during-stall.md)
- [A rolled-back table's writes kept contract waiting](postgres-rolled-back-table-usage.md)
- [A function of the table's row type returned another column under a reused name](postgres-row-function-reused-name.md)
- [One address stopped all refinement](postgres-row-stops-refinement.md)
- [Functions of the row type returned other columns' values](postgres-row-type-functions.md)
- [A `%ROWTYPE` variable got another column's value](postgres-row-type-variable.md)
- [A trigger's row variable held other columns' values](postgres-row-variables.md)
- [migrate rows failed on two collations](postgres-rows-with-two-collations.md)
- [Attached and subscribed rows were never translated](postgres-rows-without-trigger.md)
- [A save after contract undid the split](postgres-save-after-contract.md)
- [A replaced trigger made the new version's save fail](postgres-save-beside-replaced-trigger.md)
- [A save that crossed refinement undid the split, or mixed two addresses](postgres-save-crosses-refinement.md)
- [A new role silently used the old shape](postgres-schema-usage.md)
- [A second attempt was checked against the first one's columns](postgres-second-attempt-outdated-columns.md)
- [A second attempt could not replace one more column](postgres-second-attempt-refused.md)
- [An old-shape edit shifted the fields of a split](postgres-separator-edit.md)
- [A membership without SET stopped the reverse stream](postgres-set-role-blocks-rollback.md)
- [A hung standby could delay the end of a move by two minutes](postgres-setup-step-outlives-a-rollback.md)
- [A plan without operations never left expand](postgres-site-only-plan.md)
- [A function with an SQL-standard body gave rows in the wrong shape](postgres-sql-body-function.md)
- [An insert from a staging table stored null in an added column](postgres-staged-insert.md)
- [The triggers missed the statement that fired them](postgres-statement-hidden-by-call-stack.md)
- [Irreversible epochs committed although their DDL could not run](postgres-step-trial.md)
- [Contract deleted values from a column of the row type](postgres-stored-row-type.md)
- [Stored transaction ids went back at a cutover](postgres-stored-transaction-ids.md)
- [A straggler's insert lost a renamed column's value](postgres-straggler-lost-renamed-column.md)
- [After contract, a straggler wrote to another table](postgres-straggler-other-table.md)
- [Contract does not refuse a straggler that uses its own view](postgres-straggler-own-view.md)
- [After contract, a straggler wrote to a partition](postgres-straggler-partition.md)
- [A straggler's `SELECT *` returned null](postgres-straggler-read-null.md)
- [A straggler's subquery deleted another table's rows](postgres-straggler-subquery-deleted-rows.md)
- [A subscription reached its own server, and status named no problem](postgres-subscriber-reaches-itself.md)
- [A superuser's partition kept a rollback pending, with no remedy](postgres-superuser-partition-blocks-phase.md)
- [A rollback waited for a comparison that never came](postgres-superuser-partition-hides-remedy.md)
- [A cutover lost a partition that was in the driver's schema](postgres-table-in-driver-schema.md)
- [A table that was rebuilt under its name separated the shapes](postgres-table-replaced.md)
- [VACUUM FULL gave rows another row's address](postgres-table-rewrite.md)
- [Refinement stopped after the cutover](postgres-target-lacks-parameter-grant.md)
- [A cutover moved the voters to control nodes that could not log in](postgres-target-nodes-cannot-log-in.md)
- [A trigger that no inspection saw changed a verified row](postgres-transient-trigger.md)
- [Small differences from the documented translation](postgres-translation-differences.md)
- [The trial of contract no longer revealed a reader](postgres-trial-reveals-readers.md)
- [Contract changed the unit that a history trigger stored](postgres-trigger-reused-name.md)
- [TRUNCATE of a partitioned table deadlocked with the driver's inspections](postgres-truncate-deadlock.md)
- [An old version could truncate a partition that 0.2.0 contracted](postgres-truncate-of-retired-partition.md)
- [A collation, a default, a setting and a later trigger were ignored](postgres-unchecked-settings.md)
- [`shape-quiet` missed the old version's writes](postgres-uncounted-table-writes.md)
- [A move validated a check that its owner had left NOT VALID](postgres-unvalidated-check-gets-validated.md)
- [An upgrade beside a dump stalled old-shape writes](postgres-upgrade-beside-a-dump.md)
- [shape-quiet took a statement's shape from its search_path alone](postgres-usage-by-search-path.md)
- [An EXECUTE after a comment counted for the wrong shape](postgres-usage-commented-execute.md)
- [A trigger that used TG_RELID::regclass kept shape-quiet closed](postgres-usage-generic-trigger.md)
- [Batches and import functions took quadratic time](postgres-usage-quadratic-text.md)
- [The owner's default of the view was lost](postgres-view-default-lost.md)
- [SET column = DEFAULT stored null in the new shape](postgres-view-defaults.md)
- [The catalog shows the new shape without its key and sequence](postgres-view-in-catalog.md)
- [An old version that saved a whole row erased its address](postgres-whole-row-save.md)
- [A textual copy of a default failed inserts, and was dropped from other tables](postgres-wrapped-defaults.md)
- [An amendment undid an acknowledged write](postgres-write-after-amendment.md)
- [After a discard, new-version writes reached the old shape](postgres-write-after-discard.md)
- [A statement on an unconverted row erased its value](postgres-write-meets-unconverted-row.md)
- [SQL writes carry no epoch or request id (open)](postgres-writes-carry-no-epoch.md)
- [Rows with another row's address could not be listed](postgres-wrong-fields-not-listed.md)

### Tests, tools and measurements

- [A benchmark test passed only on a slow machine](benchmark-timeout-test-needed-a-slow-machine.md)
- [A suspected heap leak](heap-soak.md)
- [A test took an unconfirmed partition rename as final](partition-test-sees-unconfirmed-rename.md)
- [The README's example failed on a busy machine](starved-readme-example.md)
- [One wrong seed failed `connect`](wrong-seed.md)

### Plans and translators

- [The translator split addresses that have a second reading](addresses-with-a-second-reading.md)
- [An amendment rewrote text that the old shape wrote last](amendment-after-carried-edit.md)
- [An amendment made acknowledged values unreadable](amendment-fails-on-a-row.md)
- [An old-shape edit filled the wrong address field](carried-edit-wrong-field.md)
- [An old-shape write after a rollback replaced a value of the new version](conflicting-write-after-rollback.md)
- [A save of a failed row read back another value](correcting-save-reads-back.md)
- [A corrected row kept the values of a defective plan](correction-after-failed-amendment.md)
- [A direction after a street or unit selected another city](direction-selects-another-city.md)
- [A discard restored an outdated value](discard-restores-outdated-value.md)
- [The translator split addresses whose city, region and postal code did not confirm each other](doubtful-localities.md)
- [An edit erased the fields of a foreign address](edit-of-a-foreign-address.md)
- [An untranslatable write removed an independent value](failed-write-removes-sibling.md)
- [Export followed by `import --replace` erased a dropped column](import-replace-shape.md)
- [A house number became the unit, and a province the country](lettered-street.md)
- [A node that missed expand compiled the plan on its event loop](missed-plan-stalls-node.md)
- [A cleared column got a value after two amendments](omitted-null-loses-its-mark.md)
- [Contract left a row over the size limit](oversized-translated-row.md)
- [An amendment replaced a patch that equalled the default](patch-of-a-default.md)
- [`plan check` called a table with rows empty](plan-check-calls-table-empty.md)
- [`cluster readdress` locked a cluster out of its PostgreSQL databases](readdress-orphans-postgres.md)
- [The amendment after an upgrade restored a removed default](removed-default-of-0.1.0.md)
- [A node could not start without a translator that no migration used](removed-translator-stops-node.md)
- [A replaced plan translated later writes](replaced-plan-translates-new-rows.md)
- [A restore that was to undo a discard repeated it](restore-repeats-discard.md)
- [A restored shard served a replaced plan's values for a moment](restored-shard-serves-replaced-plan.md)
- [The rollback of a cutover waited for the backfill of an amendment](rollback-after-amendment.md)
- [A second attempt with a further output lost the old value](second-attempt-adds-output.md)
- [A second attempt changed what a client wrote to a renamed column](second-attempt-after-rename.md)
- [A rollback did not supersede a pending amendment](superseded-amendment.md)
- [A write destroyed another column of its transform](transform-independent-columns.md)
- [A patch to null erased an independent value](transform-with-a-null-shape.md)
- [A rolled-back plan refused a valid old-shape write](untranslated-mark-read-late.md)

### Cutovers and promotion

- [An overload of 2 s let a rollback skip the `mirror` gate](brief-overload-skips-mirror-gate.md)
- [A command after a pause waited for the paused work](command-after-pause.md)
- [A lost target took the control log with it](decision-at-source.md)
- [A switch back evicted absent sessions, and stopped the shard's nodes](eviction-after-switch-back.md)
- [Import skipped its shape check after a rollback](import-after-rollback.md)
- [With a large schema, every cutover was aborted](large-schema-aborts-cutover.md)
- [A link cut at the decision leaves no writable site](link-cut-at-decision.md)
- [The status advised replacing running nodes after a cutover](node-add-advice-after-cutover.md)
- [A target that stalls after the decision breaks the 2 s bound](overload-breaks-pause-bound.md)
- [A rollback after a pause waited for a site copy without end](paused-copy-blocks-rollback.md)
- [A promotion misjudged a site that had been restored](promotion-after-a-restore.md)
- [A promotion forgot that the table's triggers had been disabled](promotion-forgets-disabled-triggers.md)
- [The runbook had no remedy for store nodes restored from before a cutover](restore-from-before-a-cutover-has-no-remedy.md)
- [Slow disks aborted every rollback that would leave them](rollback-from-slow-disks.md)
- [A seal and a loss fence last while the control log has no majority](seal-and-fence-without-control.md)
- [A cutover sealed just after the target had lost its control quorum](seal-without-control-quorum.md)
- [A rollback could not leave disks that need over 1.5 s for a commit](slow-disk-rollback-pause.md)
- [A shard accepts the previous epoch while the next is pending](staleness-per-shard.md)

### Clients, HTTP and the command line

- [Blocked callbacks stopped all futures](blocked-callbacks.md)
- [`cancel` on a stage returned true for an applied write](cancel-of-a-stage.md)
- [Concurrent batches exhausted direct memory](client-frame-memory.md)
- [A repeated rollback ran again after 1,100 other commands](forgotten-command-id.md)
- [One fast clock stopped a shard's keyed writes](future-session-bytes.md)
- [HTTP conditions and parameters were misread or ignored](http-conditions-and-parameters.md)
- [HTTP input without a token exhausted the heap](http-input-memory.md)
- [A reset connection released the memory that its request still held](http-reset-requests.md)
- [An `Idempotency-Key` depended on the spelling of values](idempotency-key-spelling.md)
- [A new write got an unknown outcome](idle-session-eviction.md)
- [Import confused two columns whose names differ in case](import-column-case.md)
- [Empty cells erased unparsed text written during an import](import-erases-newer-text.md)
- [An import of one column stopped on large rows](import-large-rows.md)
- [Import misread six kinds of file](import-misread-files.md)
- [Import refused ordinary files](import-ordinary-files.md)
- [A restore stopped at a row with unparsed text](import-over-unparsed-text.md)
- [Import stored R's missing values as text](import-r-missing-values.md)
- [A lagging gateway refused a valid write](lagging-gateway.md)
- [The dashboard showed "Live" and "Rows 0" during an outage](misleading-status.md)
- [A different command with a known id was reported as done](reused-command-id.md)
- [Keyed HTTP writes exhausted the heap](session-memory.md)
- [A timed-out write overwrote another client's later write](write-deadlines.md)

### Raft, recovery and the control log

- [A replica of an abandoned log gave clients its epoch](abandoned-replica-spreads-its-epoch.md)
- [A disk from an abandoned log rejoined its group](abandoned-standby-log.md)
- [A site that was lost with control votes ended every command](control-log-recovery.md)
- [The `control-quorum` gate blamed valid certificates](control-quorum-blames-certificates.md)
- [A control state over 16 MiB stopped each leader that sent it](control-snapshot-size.md)
- [One dead and one restarted replica of three stop their group](dead-and-restarted-replica.md)
- [A drained control node was reported as down](drained-control-node.md)
- [The control voters could not move away from slow disks](election-on-slow-disks.md)
- [A client kept sending to a site that was switched off](fallback-epoch-timeout.md)
- [Former voters on old disks resumed beside their successors](former-voters-resume.md)
- [One failure per site stopped the control log during the voters' move](joint-consensus.md)
- [No election succeeded over a link of 280 ms](long-link-election.md)
- [A lost standby blocked every exit](lost-standby-detach.md)
- [A node that missed an epoch kept the old one while the control nodes were down](missed-epoch-without-control.md)
- [The client failed on Spring Boot 3.5](netty-of-spring-boot.md)
- [A command succeeded with its epoch still pending](pending-epoch-result.md)
- [A node got a whole snapshot from a leader that was built during its outage](rebuilt-leader-sends-snapshot.md)
- [A recovered node never got its shards back](recovered-node-leads-nothing.md)
- [The control log's recovery accepted a log that lacked epochs](recovery-accepted-missing-epochs.md)
- [The control log's recovery ignored a database of 0.2.0](recovery-ignored-postgres-of-0.2.0.md)
- [The control log's recovery dropped a handover that the shards held](recovery-ignores-silent-shards.md)
- [The control log's recovery refused a primary that was serving](recovery-refused-for-serving-primary.md)
- [A recreated standby waited for all its voters](recreated-standby-needs-all-voters.md)
- [After a host's outage, two replicas of a shard stayed on one host](replicas-share-a-host.md)
- [A fault of only the replication connection stopped a stream](replication-connection-fault.md)
- [A restarted process still stopped its group beside a dead replica](restart-beside-a-dead-replica.md)
- [The standby's control nodes kept a log that a restore had discarded](restored-control-log.md)
- [A restored control log held an outdated membership](restored-control-membership.md)
- [Restored control nodes did not hear later shard leaders](restored-control-unknown-leaders.md)
- [Files of 0.1.0 of different ages](restored-files-of-0.1.0.md)
- [No command ran again after the shards took a discarded epoch](restored-log-lacks-the-shards-epoch.md)
- [Two backups of 0.1.0 stopped a shard](restored-majority-of-0.1.0.md)
- [A restored peer hid that files of 0.1.0 were restored](restored-peer-hides-restart.md)
- [The standby of a restored primary dropped new writes](restored-primary-diverges.md)
- [Shards restored in mid-migration skipped their backfill](restored-primary-skips-backfill.md)
- [A restored primary took a contract without its backfill](restored-primary-skips-contract.md)
- [A restored primary skipped a purge](restored-primary-skips-purge.md)
- [A restored shard's purge met rows that the contract's gates had refused](restored-purge-skips-gates.md)
- [A restored standby served beside the primary](restored-standby-serves.md)
- [A site's only control node could not be replaced](sole-control-voter-cannot-be-replaced.md)
- [A sole voter on an old disk asked nobody](sole-voter-on-an-old-disk.md)
- [Most of a standby's machines could not be replaced](standby-machine-replacement.md)
- [A new cluster recreated its healthy standbys](standby-recreated-at-first-start.md)
- [An expired store certificate passed the gates](store-certificate-gate.md)
- [A new control leader reported a cutover as done before the voters moved](success-before-voters-move.md)
- [`node trust-disk` on an old disk lost writes](trusted-old-disk.md)
- [A control node that had never started blocked the voters' move](unstarted-control-node.md)

### Storage and background work

- [A standby kept writes that a restore of the primary had discarded](backup-during-a-site-copy.md)
- [A declined order ended the delegation of a site copy](declined-copy-ends-delegation.md)
- [Detach abandoned the only copy](detach-abandons-only-copy.md)
- [A detached site kept the purged columns](detached-site-keeps-purged-columns.md)
- [`Row.encode()` skipped validation](encoded-row-validation.md)
- [A write to a failed row did not read back](failed-row-does-not-read-back.md)
- [The status reported a waiting erasure with nothing to erase](false-waiting-erasure.md)
- [A hung device for `rows/` stalled the migration](hung-row-device.md)
- [A standby follower that missed a part of a site copy repeated it](late-follower-repeats-copy.md)
- [A power loss before a new cluster's first fsync stopped a shard permanently](power-loss-before-first-fsync.md)
- [A slow backfill step exhausted the heap](rewrite-step-heap.md)
- [A large default made one backfill step produce hundreds of megabytes](rewrite-step-output.md)
- [One scan stopped two of a shard's three nodes](scan-page-bytes.md)
- [A slow scan page timed out](scan-page-time.md)
- [Silence confirmed old disks](silence-confirmed-old-disks.md)
- [A snapshot during a backfill put a replica on disk three times](snapshot-during-backfill.md)
- [A node that had been paused refused snapshots for 5 s](stale-inbound-snapshot.md)
- [A rate cap filled disks that the gate had approved](throttle-fills-disks.md)
- [On a slow link, a site copy restarted without progress](transfer-on-a-slow-link.md)
- [A snapshot or site copy repeated without end](transfer-outlasts-log.md)
- [A restart just after the upgrade replaced undamaged rows](upgrade-restart-replaces-rows.md)

### Nodes, the network and the request path

- [An advance to contract dropped a waiting start, and succeeded](advance-replaces-start.md)
- [After a bundle was copied again, no command could stop its nodes](bundle-hides-running-nodes.md)
- [Cleanup dropped the split's check](cleanup-dropped-the-splits-check.md)
- [Cleanup took another table than its prompt had named](cleanup-took-an-unconfirmed-table.md)
- [Two concurrent starts left nodes that no command could stop](concurrent-cluster-start.md)
- [Concurrent additions of a node all succeeded](concurrent-node-add.md)
- [The status called a congested link broken](congested-link-reported-broken.md)
- [A damaged file stopped a running node until someone started it](damage-stops-running-node.md)
- [A damaged `identity.json` stopped a node at every start](damaged-identity-file.md)
- [Detach gave up a standby that might be ahead](detach-needs-evidence.md)
- [A drain during an outage of the link repeated the site copy](drain-during-an-outage.md)
- [Formats were edited after their release](formats-edited-after-release.md)
- [Incomplete TLS handshakes exhausted direct memory](handshake-memory.md)
- [A hot shard's writes stopped yielding to its neighbors](hot-shard-delays-neighbors.md)
- [An invalid port stopped every control leader](invalid-node-address.md)
- [A keyed DELETE applied twice across the upgrade](keyed-delete-across-upgrade.md)
- [The export of a lost site took an unknown timeline for a shared one](lost-site-export-unknown-timeline.md)
- [A node was unreachable although most relays worked](nearest-relays-cut-off.md)
- [Every node had the operator's privileges](node-privileges.md)
- [Seven defects in widen_integer and in moved slots](outdated-copies-and-consumers.md)
- [One program's reader stole another's output](program-reader-steals-output.md)
- [An overloaded leader dropped all relayed requests](relay-under-overload.md)
- [A client without a direct route resumed 1 s after a partition](relay-wait-after-heal.md)
- [Broken links kept the control-quorum gate closed](relayed-connection-probe.md)
- [A removed node kept running, and the next one got its ports](removed-node-keeps-its-ports.md)
- [A crash loses a node's last request counts](request-counts-after-crash.md)
- [A node in a restart loop kept `verification` closed](restart-loop-blocks-verification.md)
- [A slow node got no group back for longer than 30 s](slow-node-hold.md)
- [A stop returned before the node had exited](stop-returns-before-exit.md)
- [A JDK update changed derived values](time-zone-update.md)
- [A clock offset ended a command's timeout early](timeout-clock-offset.md)
- [A request's text forged a log line, or filled the history](unchecked-request-text.md)
