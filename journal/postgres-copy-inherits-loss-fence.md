# A new copy kept the loss fence of a cancelled contract

**Found by** an independent tester of the move.

**Symptom.** A standby was copied while contract counted lossy rows. After the cancellation and a rollback, it refused lossy old-shape writes with `40001` for good.

**Cause.** The schema's dump had the fenced trigger function, and the standby's control row said that it had no fence.

**Fix.** In phase site-cutover, the transaction that restores the schema replaces that function with the unfenced one.
Copying the fence's id was rejected, because the fence can change while `pg_dump` runs.

**Test.** `RestoredContractIT.standbyThatIsCopiedBehindTheLossFenceAcceptsALossyWriteAfterARollback`.
