# Every node has the operator's privileges

Found by a review of the project's own records, and still open (`HostBundlesTest.bundleOfAStoreHostCannotChangeAPhase`, an expected failure).

Each host's bundle has all tokens. These options were examined, and none was built:

| Option | Why not |
| --- | --- |
| Omit `operator.token` from store hosts | `node.token` includes the operator's role |
| Also refuse commands that carry `node.token` | Its holder can still connect under an unknown node id, and send control traffic |
| Refuse unknown node ids | A node that was down learns of an added node from that node |
| A credential for each node, which names its id and role | The only fix. It changes the handshake, the bundles and `node add`, and every cluster's credentials at the upgrade |
