# A former member revived an outdated membership

**Found by** an independent test of client histories, with four scripts on real processes.

**Symptom.** A group had moved from {a, b, c} to other nodes while c was down. When the new voters crashed and
c returned, the latest version of a file fell from 3 to 1, and version 2 was assigned again. In one script the
revived group completed a pending voter change, and the real voters deleted their replicas.

**Cause.** A quorum of an old membership always knows the next one, and Raft relies on that. Three things
answered for such a voter without its knowledge:

| Stand-in | How |
|---|---|
| An empty replica | A node that is assigned a group again opens one under its old ID. It adopted c's membership, and voted. |
| An empty node at the voter's address | It made the voter count as lost, also for a restored replica with an outdated map. |
| A declaration of loss | The map was current, but the membership to which it was applied was not. |

**Fix.** The rules under "Former members" in crates/raft/README.md. An empty replica reports term 0, which marks it
without a change of any encoding, so the rules hold before `piecelog upgrade` too. To tell a rolled-back disk from one
that merely no peer could confirm, the witness now increments the lineage in the second case, and draws a random
one only in the first.

**Rejected designs.**

- Replica IDs and tombstones, as in TiKV. They need a new format, and protect neither replicas that an earlier release
  deleted nor a restored disk, which loses its tombstones.
- Only withholding the vote of an empty replica. A former leader that was paused needs no vote: it sends its snapshot
  to two empty replicas, and commits on them.
- Letting an empty replica take state only from hosts in its map, while it still counted itself among the reports. The new
  model refuted that in 18 steps: a restored voter and a paused leader agree on the old membership, and the empty
  replica follows that leader. An empty replica now accepts reports only from peers that are caught up.

**Tests.** `crates/raft/tests/cluster/former_members.rs` has the four paths and the paused leader.
`crates/raft/src/recovery/membership_model.rs` runs the production `Recovery` type through three voter changes on five
nodes, with deleted, reassigned, restored and wiped replicas, and finds a violation when any one of five rules is left
out. It has no terms, which the restart model covers. The simulator has the episode `former-member-returns`.
`a_revived_membership_does_not_replace_the_recorded_voters` covers `check_descent`, with block-level copies of the former voters.

**Cost.** If one member was restored and another wiped, the root group no longer resumes by itself, but waits for
`node remove --lost`. That is two losses at once, and it cannot be told from the fourth script. The test that expected
the resumption now expects the wait. An unassigned replica stays on its disk while no host of its group answers.

**Limit.** If a quorum of an old membership is restored from copies of that time, and the others still have their
old disks or are declared lost by an operator, no node that they can reach knows better.

A rollback that an earlier release has already caused can leave a [diverged voter](diverged-voter.md).
