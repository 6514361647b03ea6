# An independent check of release 0.2.0

## Problem

This release rewrote the read, and added conditional writes and datagrams. The harness and the simulator changed with it, so they may share
its blind spots. A separate model instance, which wrote none of that code, therefore wrote a new recorder and checker, as for
[release 0.1.0](independent-check.md). They use only the Go client, the commands, the gateway, `maskstore-harness server` and Porcupine,
and are not part of this repository.

## Promises and how each is checked

| Promise | Check |
|---|---|
| 1. A write is acknowledged only at a quorum, and survives restarts | No write succeeds while more than b servers are out. At the end all servers are killed under load, and every key is read twice, each time without b other servers. |
| 2. A read returns the last acknowledged write or a newer one | Linearizability in the order of the versions |
| 3. No read returns a value that no client wrote | The value's hash matches a write of that key that began before the read ended. |
| 4. Reads never go back | As for 2, across all clients and interfaces |
| 5. Without a quorum, no wrong answer | The same checks, with up to 2b+2 correct servers out beside b liars |
| An outage or a wrong secret is never "not found" | The initial state or a delete explains each one. Another cluster's secrets give exit code 1. A revoked client and one that lacks the value key get errors. |
| A failed condition, `ErrUnavailable` and an error of `change` have no effect | No read returns the value, and no conditional write follows it. |
| A conflict means that the condition was false | Another version was current at some instant of the call. |
| A conditional write is atomic | It directly follows the version that it expected. |
| `Update` stores only its last result, once | Each argument of `change` counts as a read, and each earlier result as a write without effect. Counters end within the number of their updates. |
| A write with an unknown outcome applies at most once | Each value has one version, and each version one value. |
| Errors, exit codes and HTTP statuses | Each failure has a documented class. No Go error holds a key or value, and no Go call overruns its deadline by 3 s. |
| Writes retain no argument, and the caller owns a result | Callers overwrite both buffers at once. |
| Servers and logs hold no key or value | Every file that remains at the end is searched for markers. |
| No correct server is accused | Every Go client's `Stats`, when it closes |
| Progress with q correct members | After a fault, servers become active within 90 s, and eight clients each write, edit and read a new key. No process panics or exits. |

Not checked here: loss of unsynced data, full disks, clock faults, certificate expiry, `settle` and `recover`, import, export and restore, and speed.

## Method

Every server runs behind a TCP and a UDP proxy. Some clients use their own `Dialer` and `ListenPacket` instead, which gives three network zones.
A link can be cut in either direction, lose up to 30% of its packets, reorder them, have a small MTU, or repeat packets up to 13 s later, some with a flipped bit.

| Cluster | b, n | Faults |
|---|---|---|
| Lying | 2, 10 | Two servers run each of the 28 lies: on a clean network, on a degraded one, and with cuts |
| Disks | 2, 10 | An old, empty, truncated or corrupt disk beside two stale and two lagging servers, with and without a restart of all servers; damage under a running server |
| Crash | 1, 6; 2, 9; 3, 14 | Kills, pauses and cuts of b, b+1 and 2b+2 servers; links that change every 100 ms; restarts of all servers, agents and the gateway, also with empty disks |
| Membership | 2, 10 | Interrupted changes, a restart of all servers during one, a dead server's replacement, a disk from an earlier epoch, a quarantine, and two key rotations that one client receives late |
| Random | 2, 10 | Random lies, outages and partial writes, during bursts of 200 writers on one record or 700 callers on eight |

Values have 0 bytes to 4 MiB, with many around the datagrams' limit of 64 KiB. A tenth of the steady load has a timeout or cancellation below 150 ms,
and such a command is killed. Two clients are closed in mid-call and reopened, usually from their state directories, about every 2 s.
The schedule also puts values on a minimum quorum, damages one holder, and lets a reader hear at first only servers without the values.

The checker sorts a key's writes by version, and narrows the interval in which each can have taken effect until nothing changes or an interval is empty.
Porcupine checks the keys with short histories again, without versions.

## Does the checker detect errors?

It was compared with Porcupine's exhaustive search on 200,000 random histories of nine calls. It rejected no linearizable one.

| Histories | Not linearizable | Rejected |
|---|---|---|
| Every write has a known outcome and version | 24,372 | 24,372 |
| Some write has an unknown outcome, or no version, as from the command line | 36,249 | 34,637 |

The gap arises because it does not fix the position of a write whose version nobody saw. Porcupine has no such gap, but ran on under half of the calls, and not on the hot records.

Each run also alters its own histories in 11 ways, such as a stale read, a lost update or an effect after a conflict. The checker rejected 2,915 of 2,915.
It caught each of eight bugs that were inserted into a copy of 23d290f, in one run of a minute each. The unchanged copy passed.

| Inserted bug | Reported, among others |
|---|---|
| One exclusion fewer suffices | Stale reads, false "not found" |
| One acknowledgement fewer suffices | Writes acknowledged without a quorum |
| No write-back | Reads that go back |
| A restarted server skips its catch-up | Stale reads, false "not found" |
| A blind write reports an unknown outcome as unavailable | Effects after `ErrUnavailable` |
| A conditional write does so | The same, and a lost update |
| A proposer ignores a higher promise in step 4 | Two values with one version |
| A proposer takes its own value on the record for a loss | Effects after `ErrConflict`, and of an earlier result of `Update` |

## Result

Commit 674f3a7 has no violation, after [one correction of the checker](#changed-fault-tests). The seven clusters ran at once for 4 minutes,
on a 32-core virtual machine that they and other work overloaded.

| Calls | Successful | Not found | Conflict | Failed without effect | Outcome unknown |
|---|---|---|---|---|---|
| Get, batch read | 139,080 | 50,069 | | 56,787 | |
| Put | 26,808 | | | 5,746 | 1,100 |
| Delete | 3,576 | | | 1,141 | 189 |
| PutIf | 12,444 | | 11,020 | 11,410 | 1,998 |
| DeleteIf | 2,383 | | 1,747 | 2,168 | 316 |
| Update | 16,514 | | | 19,602 | 1,992 |

Of these 366,090 calls, 258,391 came from Go clients with datagrams, 77,540 from Go clients with only TLS, 22,070 through the gateway and 8,089 from commands.
Under these faults the first kind sent 36% of its requests in datagrams. 4,992 successful calls had values from 60 KB, and 283 of them from 1 MiB.
The failed calls include those that were canceled or made without a quorum.

The calls met 346 server kills, most of them in 31 restarts of all servers, 85 cuts, 38 pauses, 19 damaged disks, 241 changes of a liar's behavior,
655 client restarts, 5 membership changes and 2 key rotations.

All seven clusters ran again after later fixes, with no violation: 481,121 calls at cf5c07b, and 501,586 at c1c2c89.
Earlier runs passed too: 220,996 calls at 23d290f, and 277,676 at 4aed9ff, of which 53,805 ran with the race detector in every process.

Two more runs at 674f3a7 aimed at the removal of abandoned writes. They let up to 400 writes reach only the liars and two correct servers.
The liars began to vouch for them after 55 s in one run, so that reads raced with the removal, and after 80 s in the other.
The agents counted 114 and 570 removals, and in the second run none of 80 reads found such a write. Their 117,728 calls had no violation.

## Changed fault tests

| Test | Change | Why |
|---|---|---|
| This checker | An HTTP write whose `If-Match` names a delete's version must always fail. Before, it had to succeed while that version was current. | It reported two 412 responses as false conflicts. The HTTP API says that a deleted record is absent, and under RFC 9110 an absent record matches no ETag. |

The same recorded histories pass under this rule. `PutIf` does accept a delete's version, so the interfaces differ here.

## Wrong guesses

- In a trial run, the recorder let the write of an `Update` begin when `change` was called, and reported two keys. The write may take effect
  anywhere in the call, also just before a blind write that ended while its read was in flight.
- The first two runs for abandoned writes passed but removed nothing, because the writes reached more servers than intended.
  The schedule now also blocks TLS and closes the writers.
