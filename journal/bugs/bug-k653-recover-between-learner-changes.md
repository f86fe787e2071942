# K653: `cluster recover` fails if a voter is lost while a dead node's replica moves

Status: open

**Found by** an independent test of the core, which cut the power just after a leader had begun a membership change.

**How it shows.** Of four machines, a follower dies and its replica starts to move. The leader is lost between the steps `RemoveLearner` and
`AddLearner`, and the follower returns. `cluster recover --lost-node` exits with 6, without a reason, although three machines run and the
other voter has every commit (3 of 3 runs). If the leader is lost before the move, the command succeeds. The shard halts until the lost
node's id runs again, or until a force gives its volumes new ids. No commit is lost. The window is about one commit of the group.

**Promise.** O9: `cluster recover --lost-node` returns when every shard serves.

**Cause.** `Situation::select_step` (`crates/placement/src/membership.rs`) removes a learner that is no longer assigned before it adds the new
one. In between, the group has two voters and no other member. `Configuration::replace_voter` needs a member to take the lost vote.

**Proposed fix.** While a group has two voters, add the new learner first, and remove the old one when the new one has answered. Let the
command name the reason when no member can take the vote.

**Case.** `replication/recover_fails_between_learner_changes`.
