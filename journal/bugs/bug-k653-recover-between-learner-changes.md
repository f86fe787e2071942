# K653: `cluster recover` fails if a voter is lost while a dead node's replica moves

Status: fixed

**Found by** an independent test of the core, which cut the power just after a leader had begun a membership change.

**How it showed.** Of four machines, a follower dies and its replica starts to move. The leader is lost between the steps `RemoveLearner` and
`AddLearner`, and the follower returns. `cluster recover --lost-node` exits with 6, without a reason, although three machines run and the
other voter has every commit (3 of 3 runs). If the leader is lost before the move, the command succeeds. The shard halts until the lost
node's id runs again, or until a force gives its volumes new ids. No commit is lost. The window is about one commit of the group.

**Promise.** O9: `cluster recover --lost-node` returns when every shard serves.

**Cause.** `Situation::select_step` (`crates/placement/src/membership.rs`) removes a learner that is no longer assigned before it adds the new
one. In between, the group has two voters and no other member. `Configuration::replace_voter` needs a member to take the lost vote.

**Fix.** While a group has two voters, the new learner is added first. The old one is removed when another learner has answered.

**Cost.** If both learners are silent, a recovery that needs their answers needs both to be declared lost.

**Test.** `replication/recover_fails_between_learner_changes`.
