# Deleting the code for programs before 0.4.0

## Problem

Release 0.4.0 could run beside 0.2.0 and 0.3.0. That code was small, but it was spread through the security code, and it caused one wrong answer (keys6-5) and blocked the fix of another (network-20).
The exchange of maps and revocation lists was also written in six packages, with three list downloads and two gates for the first download.

## Decision

Only programs of wire revision 4 or later connect. Every decoder of stored data remains.

| Deleted | Why it is safe |
|---|---|
| Staged revocation lists, and sending or storing one document of a union | Every host merges lists, so no list replaces another. `revocations.union` is still read. |
| `--compress-list` and its check of every host | Every host reads a compressed list, so a list is compressed when it needs to be. |
| Members without inspections | A client discards a saved cookie of an earlier revision, so it reaches such a server neither by TLS nor by datagram. |
| The check that a server enforces suspensions | Confirming the map now implies that. Servers still send the former flag, which 0.4.0 reads. |
| Choosing metadata format 1 when possible | It only allowed a return to 0.3.0. |

A reply without inspections still counts in a short window. Only a liar sends one, and a liar could as well invent an inspection.
Not counting it would also have weakened the simulator's liars, many of which omit that field.

A catch-up still waits 2.2 s. The test that caught the removal of that wait used servers without inspections, and was deleted with them.
The wait may now be unnecessary after a restart, but that is not proven, so it stays.

## Packages

`cluster/signing` has the signed text format, `cluster/revocation` the list, and `cluster/distribution` what an exchange sends and accepts, with servers and with agents.
The loops that schedule exchanges stay with their callers. The client's engine uses callbacks, repair uses simulated tasks, and the administrator uses goroutines,
so one shared loop would have needed an abstraction over three schedulers.
