# Every node had the operator's privileges

**Found by** a review of the project's own records.

**How it showed.** Each host's bundle had `operator.token`, and `node.token` ran commands too.

**Cause.** A node needs a token to verify it, and the roles were ordered with the node's highest.

**Fix.** A host without a control node gets the token's SHA-256 digest. It verifies a bearer token, and keys the binary handshake, which carries no command. The node's role no longer includes the operator's.
The control log's messages carry an HMAC over both ids, with a key from the token. It is end to end, because any node can relay and can connect under an unknown id. Such an id therefore gains nothing that the node's own lacks.

**Test.** `HostBundlesTest`, `HttpServerTest`, `SignedNetworkTest`, and `DeploymentIT`, in which one site's store nodes run from such a bundle.

**Rejected.** A credential for each node would change `node add` and every cluster's files at the upgrade. It would also not contain a store node that lies: its HTTP gateway serves every row, and Raft believes each voter.
The bare token as the control log's key fails for a token over 64 bytes, which HMAC replaces with the digest that every host has.

**Cost.** One HMAC for each message of the control log, not measured. Control nodes with different operator tokens ignore each other, so replacing that token interrupts commands until most of them have restarted.
Tokens for each table or user, and rotation, are features that the product does not have.
