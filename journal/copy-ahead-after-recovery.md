# A membership change that overlaps a recovery

Two seeds in twelve million blamed a correct new member. Neither gave a wrong answer. Both were first put down to `recover`, and only one was.

## A copy that is older than a recovery

In seed 62894778 with `--patches`, `cluster apply` copied a version to a server that was in no map yet. Every correct member then lost it, and `recover` dropped it.
The server joined with that version committed. A catch-up asks only whether its target lacks something, so it was activated, and an audit then proved it a forger.
The accusation was the smaller fault. For that record the server was one more faulty member: it acknowledged lower versions without storing them, and with b liars it could revive the dropped one.

| Option | Verdict |
|---|---|
| Audit no new member | Hides the accusation, and leaves the faulty member. |
| `recover` asks the future members | It cannot know them, because the map that names them is not signed yet. |
| `recover` signs an epoch, at which former copies are deleted | Makes it a second signer of maps, in an emergency and beside a running change. |
| The copy ahead commits nothing | The summaries would differ, so the catch-up would visit every record again. |
| `apply` checks the copy before it signs | A recovery can still fall between the check and the map. |
| Remove the one committed version | The log ignores entries below a committed version. If compaction moved the removal behind a later, lower write, a restart would lose that write silently. |
| Do that for every recovering server, which would cover `--ignore` too | With more old disks than the model allows, one stale read would destroy every copy of the newest version. |
| Empty the new member's partition | Chosen. The metadata already deletes a partition's entries of earlier epochs, and to the protocol it is a lost disk. |

The first version emptied the partition at once. In the seed, that destroyed the last copy of an acknowledged write which `settle` could have offered, so it now waits until no record is undecided.
A server of 0.2.0 refuses the request, and stays incomplete for that partition until it is upgraded.

## An Activate that comes second

In seed 70429355, `apply` ran a stalled member's catch-up itself. An agent activated the partition first, with four undecided records, so the command's own Activate had no effect, and it blamed the member for those records.
The server could intersect the two lists instead. That changes the rule on which every catch-up relies, only to correct a message. So the command makes two attempts before it blames a member.
Going on without a faulty member takes about 5 s longer.
