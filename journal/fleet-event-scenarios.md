# Measuring the events that reach every workstation

A steady load was one command. A quarantine, a key activation, a renewal, a cold start or an upgrade under that load was not,
and those are where the client of 0.2.0 collapsed. Each had to become a scenario that runs the real operator commands, with a checked history.

## Decisions

| Problem | Chosen | Rejected |
|---|---|---|
| Operator actions | Three kinds of fault that run a shell command on the machines where the runbook runs it. The scenario shows the command. | A kind for each action, calling the admin packages: more code, and it would not test the command line. |
| Files that the runbook copies between hosts | Every machine has a copy of the administrator's directory, so a server machine renews its own certificates. Spare value keys are added at `init`. | Sending files through the collector, which carries only clock readings and recordings. |
| Three runs of a quarantine with 12 sites and groups of 10 | A cold snapshot of every machine. A restore takes 12 s at one fifth of the contract, against 250 s for preload and enrollment. | Readmitting the site: minutes of copying, and each run would start from another state. |
| Thirteen days switched off | Advancing every machine's clock a day at a time, so that servers draw each day's cookie key | Ageing the state: cookies are sealed by the servers, and it would not test that they keep their keys. On one machine the scenario therefore starts with fresh state. |
| Old and new clients in one history | Each load machine runs the load command of both releases. The collector takes two recordings of each shard. | Two runs in a row, in which the releases never overlap. |
| Revoked workstations | Each certificate names a random site, so a quarantine revokes a share of the load, which keeps arriving. Those operations are checked, but not measured. | Certificates without a site: nothing would be revoked, and the retries of revoked clients are part of the event. |
| When is latency normal? | Five seconds in a row within 1.25 times the earlier p99, with no later failure | "No later second above": without any fault, 1 second of 40 was above it (47 ms against 30). |
| A series of runs on many machines | A barrier, which also gives all machines one start time | Start times fixed in advance, which must allow for the slowest read-back. |
| Dials | `Stats.Dials` | The kernel's count of opened connections. It covers any release, but on one machine it counts every other process too. |

## Finite queues

The emulated link never dropped, which hid that a burst of fragments loses the same tail on every attempt.
With a queue of 25,000 bytes at 10 Mbit/s, every write of 30 KB by the client of 0.2.0 failed, while TLS took 243 ms (`scenarios/finite-queue.toml`).
TCP's bytes share the rate but take no space in the queue. The emulation accepts megabytes from a connection at once,
which a real sender would keep in its socket, so counting them would drop every datagram during a transfer.

## What the rehearsals found

- `enroll` gave the workstations the map from before the activation, so the first run of any bed was a map change: 2,374 dials by 200 clients in 15 s without a fault.
  It caused the [first collapse](handshake-storms.md) on the contract's machines. The script now enrolls with the activated map.
- `status --can-stop-site` rightly refuses to stop the site of the only repair agent, so an upgrade needs two agents.
- The read-back used a fixed client for each worker, and could not finish on a revoked one. It now moves to the next client after a failure.
- A load process of 333 clients needs about 21 s to get ready, because four clients at a time check all 240 servers.

## First runs at one fifth of the contract

Single runs with 8,000 workstations at 6,600 operations/s. Every history was linearizable. The workstations had cookies saved by the client of 0.2.0.

| Event | Client | Failed | Worst second's read p99, ms | Dials |
|---|---|---|---|---|
| Two sites start to forge | Redesigned, with exchanges over TLS unless the cookie names the server's revision | 53 | 5,894 | 154,779 |
| | Exchanges always in datagrams | 0 | 45 | 6,078 |
| `key activate` | The first | 540 | 10,489 | 74,756 |
| | The second | 0 | 633 | 6,322 |
| `cluster quarantine`, which took 163 s | The first | 751 | 11,256 | 268,906 |
| | The second | 0 | 2,027 | 82,889 |

The runs of the first client differ in length and in other commits, so the dials show only the order of magnitude.
The old cookies were an accident of the bed, but they are the state of every workstation after an upgrade.
