# Generations, suspensions and minimum epochs

## Problem

`settle` and `recover` left no durable trace, and waits of 2.2 s and 11 s stood in for fencing. Any call, choice or data directory that outlasted
those waits could undo the command or later writes. Testers showed such bugs on real processes.

## Decision

Both commands sign epochs; [the manual](../docs/recovery.md#generations) has the rules. The new fields are a second JSON line of the signed map, which releases 0.2.0 and 0.3.0
verify and preserve without decoding it. A field on the first line would make them refuse the map.

| Alternative | Why not |
|---|---|
| A plain new epoch | Calls continue under it. |
| One generation for all records | Each `settle` would abandon unrelated writes halfway. So the map has an entry for each suspended record and the 16 latest settled ones; dropping an older one raises the minimum. A call compares the generation with the epoch of its first read, so that stops only calls as old as the dropped entry. |
| Servers check the map in queue requests, and clear tickets | One lagging server and b liars could still vouch for an old announcement. The announcement carries its generation instead, and servers need no rule. |
| Hosts refuse a map without the second line | An administrator's binary of 0.3.0 would make such a map durable, and its directory could then never sign again. That binary drops the line instead, so it must not be used after the upgrade. |
| A random recovery ID, stored on each server before the generation | It needs a wire change and a new metadata field. The minimum epoch can be bypassed only if a host that has exactly the run's first epoch reaches the old directory before any host with a later map does, because the server remembers its refusal until it restarts. |
| The boot IDs of the participants in the map | A power loss between signing and sending would make every survivor refuse the map. |
| Check the servers' releases before signing | A release is free text. Each server instead confirms in its Exchange reply that it enforces suspensions. Without q confirmations `settle` writes nothing and resumes the record. |
| Replace chain fences with blind writes | Simpler, but a paused proposer of an earlier release relies on the fence to get `ErrOutcomeUnknown` instead of a conflict. |
| A second history for the epochs that change servers | Dropping empty entries from the older half of the one history needs no new field. |

## Costs

- Both commands need the authority's key and a write quorum of every group, like `key activate`. Requiring only the affected groups could override a forked membership unfenced.
- Two runs end each other with their epochs: in the simulator, two concurrent runs of `recover` failed each other until one gave up. A lock in the administrator's directory makes them take turns.
- A server that misses one of the epochs catches up before it answers again.
- `cluster apply` blamed correct new members when another command signed an epoch during their catch-up. It now judges them only under an unchanged map.

## Mutations

The epochs and the suspension mask three older rules: the two waits of `recover`, and the highest ballot of a chain fence.
The rules stay for clients of earlier releases. Their mutations were removed, and after a review restored with tests that use such clients. Three mutations of the clock-based counter went with its code.
