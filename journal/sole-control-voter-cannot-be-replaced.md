# A site's only control node could not be replaced

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**How it showed.** A control node that was added beside the primary site's only one stayed `down`, and `node remove` of the first never ended.

**Cause.** `ControlVoters` requested no membership unless a majority of the site's control nodes was healthy. The added node counted toward that total, but only a member of the group can be healthy.
So with one of two it never became a learner. Two running nodes of three plus a replacement were stuck in the same way, until the failed node was removed.

**Fix.** Without that majority the voters stay as they are, but learners are still added and removed. Adding alone would have left the removal of a node that never started waiting.
No such change is requested during a change of voters, whose membership lists both sites' nodes as voters.

**Test.** `ControlNodeReplacementTest`.

**Cost.** The second node of a site now becomes a voter, and a group of two needs both.
