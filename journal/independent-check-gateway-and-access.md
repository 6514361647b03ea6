# An independent check of the gateway and of access

A model-run tester that wrote none of the code under test checked commit 83bde9d. The subjects were the gateway's audit segments, memory limit and readiness,
and also permanent revocations, the removal of sites and the endorsements of repair agents. The check found four bugs, which the tester then fixed. It found no lost write.

## Method

The tester read the code, and tried each suspected fault on unchanged programs that ran as separate processes on three cores. Clusters used ballots unless stated otherwise.

In the runs under load, 12 callers appended unique items to 16 lists through two gateways, and read them with GET and in batches. The lists had 0.5 to 200 KB of padding.
Meanwhile servers were killed, emptied, paused and cut off, gateways were killed, stopped and paused, and the audit volume filled up. An archiver removed each closed segment at once.
In two runs the gateways shared one audit directory. The other two began with release 0.4.0, and upgraded under load.

A separately written checker compared the recorded requests with the final lists and the audit log. It required that:

- each read is a prefix of the final list, and all operations keep their order in real time;
- each acknowledged item appears exactly once, and no refused item appears;
- each successful read and write has its audit entry, and each applied write has a `started` entry.

In every run, the checker also had to detect a planted stale read and removed audit entries.

## Results

| Check | Result |
|---|---|
| Four runs under load, with 135 faults and 62,841 operations | There was no violation and no invalid audit line. Two of the runs followed the fixes, and also renewed certificates. |
| A restart of all ten servers, with four emptied, four stopped, or two of each | Reads returned by themselves. |
| All ten servers start from snapshots, one after another | Reads were refused, and none was stale. |
| `recover` after six lost disks and a restart of all servers | Reads and writes returned. |
| An agent is revoked while two servers are down, and then all servers restart | It activated no server, and a valid agent activated all. |
| The removal of two sites, interrupted four times by killing the command and all servers | The revoked site lost access, and the site in `--keep-clients` kept it. A restored administrator's directory refused the revoked names. |
| Revocations before and during an upgrade from 0.4.0 | All held afterwards. A host that 0.4.0 had certified again kept its access. |
| Bursts of up to 1,500 requests on values of 125 KB, and 120 on values of 4 MB, with a paused server | All succeeded. The gateway's resident memory peaked at 367 MiB. |
| `/readyz` with a moved audit directory, six stopped servers or a revoked certificate | It failed in each case, and passed again when the directory or the servers returned. |

## Finds

| ID | Bug |
|---|---|
| segments-1 | [A batch returned an incomplete list without its mark, and could crash the gateway.](bugs/batch-serves-an-unmarked-incomplete-list.md) |
| access-1 | [After the renewal of an agent's certificate, no restarted server became active.](bugs/renewed-agent-is-not-admitted.md) |
| segments-2 | [Batches with one unreadable key starved the other batches.](bugs/batches-without-a-quorum-starve-other-batches.md) |
| access-2 | [Emptied servers delayed the recovery of an intact group.](bugs/emptied-servers-delay-an-admission.md) |

Each bug showed in two runs, and not in a control without its trigger. Each reproduction passes with the fix, and each new test fails without it.

If the audit directory is moved away and back, the segment that was open keeps its suffix `.open` until the gateway's next start. That delays its archiving, and was left unchanged.

## Not checked

- No server lied, so forged endorsements and false sizes of values were not tried.
- No clock was wrong. A restarted server now checks the validity periods of other servers' certificates with its own clock.
- The audit log was not tested under power loss, on a blocked disk or as a pipe.
