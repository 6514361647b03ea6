# Four open simulator seeds

A simulation campaign found these. Each repeats at its commit, and none reports a wrong answer.
All are **open, without a scripted test or an attempted fix**. The causes are read from the traces, and no experiment has confirmed them.

## simulator-30: false accusation

Seed 131184650 at 76b0fd3. A group is lost, and `recover` drops version 1-260, which no correct server holds.
A file fault then replaces a segment of s6, which restarts. An agent activates it, and it reports 1-260 as committed.
The agent's reads return the record as absent, and it suspects s6 of forgery.
Probably the fault restored a segment from before the recovery, and the catch-up kept its dropped version.
Not checked: whether s6 and a liar together can make a read return that version.

## simulator-31: `recover` does not finish in 120 s

Seed 131316475 at 76b0fd3, with b=3 and three slow liars. Seven attempts of 9 to 22 s fail: five name liars, one read errors, and one too few survivors.
The simulated administrator ignores a server after two failures, and may make ten attempts, but `runWithAdministrator` allows 120 s for all of them.
That timeout ends the eighth attempt. This is probably an error of the checker, which is unchanged.

## simulator-32: a register stays undecided after `recover`

Seed 131251628 with `--patches` at 76b0fd3, with one liar and one old disk.
A needless `recover` marks register 3 as undecided. All five correct members end up incomplete for it, with the same committed version and no pending one.
The agent's catch-up reads time out, and the members refuse a conditional write's Stores.
The simulated administrator never runs `settle`: `settleRecords` forbids it, because the run's faults do not explain the need.
Not established: why `recover` left the register undecided, and whether `settle` ends the stall.

## simulator-33: a catch-up repeats `Remove` without end

Seed 130310275 with `--patches` at 738b4c0. The liar s3 keeps versions of register 3 that a `recover` dropped, then stops lying and restarts with that disk.
Each catch-up pass calls `discardCopyAhead`. s3 acknowledges the `Remove` but keeps the partition, so it stays recovering and the membership change waits.
The request names a version that s3 holds as pending, not its committed one, which is probably why it has no effect.
Not checked: whether a server that never lied can reach this state.
