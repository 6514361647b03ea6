# A restarted server admits an agent on other servers' endorsements

## Problem

A server that was down during a revocation accepted the revoked `repair` certificate until a valid agent delivered the list (network-20).
The thief could read ciphertext, store bytes and activate the server. Servers open no connections, so any evidence must come through the agent itself.

## Options

| Option | Result |
|---|---|
| Members sign their lists, bound to the boot ID, and the server waits until it has them all. | Sound, but a list's version is a sum of hashes, which does not show that one list contains another. The server would need the lists themselves, of up to 4.5 MiB each. Not built. |
| Members sign that they accept this agent's certificate, bound to the boot ID. | Chosen. A server already refuses a revoked caller, so its signature needs no list. |
| Short-lived certificates for agents | The administrator's key would have to be online. Not built. |

## Why it is sound

A confirmed revocation is durable on a write quorum of every group. Any x = n-q+b+1 members of one group include a correct member of that quorum, which refuses to sign.
A signer that has itself restarted may have an old disk, so then x+1 are needed. This is the rule for a catch-up's sources, and it uses the same function.
An agent that could catch up any partition can therefore be admitted.

- A server without a complete partition signs nothing, because it may have lost its list with its disk. Neither does one that has left the map.
- A server that has admitted the agent signs as a current one. Otherwise an agent that marks old disks as incomplete would lose the signers that it needs to mark the remaining ones.
- The boot ID keeps a thief from collecting endorsements before the revocation, for a later restart.

## What the gate broke

Both faults appeared when new clusters began to use endorsements.

- The harness's liars claim to be active, so no agent activates them, and their gate never opened. They refused clients instead of lying. They now pass their own gate.
- After the loss of most disks, too few members could endorse the agent, so the survivors ignored its mark of their old disks. The first Activate of `recover` opened the gate, and the mark then made the recovered servers incomplete again.
  `settle` and `restore` had no write quorum until a second `recover` (ballots-lead-2). A server now accepts that mark from an unadmitted agent,
  [if enough members sign for it](bugs/revoked-agent-marks-a-disk-as-old.md), with or without data.
  The other option was to ignore marks after a recovery. That needs more state, because a restored memory image gets the same mark.

## Upgrade

Agents of 0.4.0 relay nothing, and its servers sign nothing. `cluster finish-upgrade` checks that every server and agent is upgraded, so servers require endorsements only under the map that it signs.
A server that has never received that map, such as one that starts from an old bundle on an empty disk, does not require them while this release still speaks revision 4.

## Cost and tests

A catch-up starts two round trips later. It takes n signatures, and the restarted server verifies as many.

The gate is in `internal/server`, which the simulator does not run. The tests in `internal/admin/provision/restarted_server_test.go` use real processes.
They cover a revoked agent, repeated, altered and replayed endorsements, those of another agent, emptied signers, and a restart of all servers.
