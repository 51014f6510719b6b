# A new standby database admitted its owner

**Found by** an independent tester of the connectors.

**Symptom.** After the manual's steps that recreate the former primary, 15 of 15 JDBC connections of the owner's role reached the empty database.

**Cause.** The steps revoked `CONNECT` only from `PUBLIC`, and the owner has a grant of its own. For a first target, the manual had no such steps at all.

**Fix.** One recipe for both cases revokes the owner's grant too, and grants the driver's role.

**Rejected.** Between moves, the control nodes could close an empty database at the other site's URL. That leaves a window after `CREATE DATABASE`, and would lock out whoever reuses the name on a retired server.
So a database that is created in another way stays open until `migrate start`.

**Test.** `MoveTargetIT.targetThatTheManualCreatesRefusesItsOwnerUntilTheCutover` runs the statements of the manual, and tries a login after each.
