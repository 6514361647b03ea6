# A host bounds its concurrent downloads of a revocation list

## Problem

Every server offers a new list of up to 4.5 MiB, and their copies share the host's link. A gate that held the others back only until the first download ended [failed at the first fault](bugs/one-failed-download-releases-all-others.md), and agents [had none](bugs/agent-downloads-a-list-from-every-server.md).

## Rule

`DownloadGate.WaitForAdmission` starts a download if fewer than its limit are running, and its site has none. An exchange whose list has arrived meanwhile starts at once.

| Host | Initial limit | The limit grows by b after each | Stalled downloads |
|---|---|---|---|
| Client | 1 | Half of the call's timeout; at most 5 s in a confirmation | Count against no limit |
| Agent | b+1 | Timeout of a download | Count until that timeout |
| The administrator's `Publisher` | 1 | Second | Count until they end |

- The limit grows with each exchange's own wait. A time for each version would let a liar start that clock days before the real list exists.
- b+1 downloads include one from a correct server, so liars that trickle their lists cost a client one timeout, and an agent nothing.
- The gate polls every 10 ms through its caller's `sleep`, so it also runs in an agent's cooperative tasks and in the simulator.

## Options that were not built

| Option | Why not |
|---|---|
| One more download after each timeout | Two liars would use up a call's whole timeout. |
| A shorter timeout instead of a test of progress | On a slow link, a second copy would delay a first one that fits in the timeout. |
