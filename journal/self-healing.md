# Self-healing

**Status:** built and simulated, but unreachable. No command sets `Map.AllowsAmendments`, and no configuration sets `agent.Options.Healing`. [What remains](#what-remains) is at the end.

## The problem

A dead site stays in its groups until a person acts, and each further failure then costs writes. With three sites down, `cluster apply` refuses to remove any of them, because some groups have no write quorum.
Repair agents should replace dead servers without `ca.key`, and move the groups back after their return.

## The design

**Spares.** While servers are replaced, the groups are the placement of the other servers. A group's spares are thus the next sites in its rendezvous order, and nobody chooses a destination.
Hosts accept replacements at up to n sites, and only within the owner's limit. The replaced servers stay in the map and in the inventory.

**Steps.** The groups move by the stages of an ordinary transition, one member in each epoch. A stage has a new bitmap of frozen partitions.
A group moves only if q members stay that are active and have floors, so it accepts writes throughout. Once every group is complete, a closing epoch lets former members delete their copies.

**Amendments.** An agent signs a document that contains the authority's last map, and adds only the epoch, the transitions and the history. Its ID omits the signatures, so any agent or the administrator can finish its [vote](map-vote.md).
Hosts refuse an amendment of an unfinished `cluster apply`, of a fork, or of a map that suspends partitions.

**Detection.** Each agent tells the voters which servers answer it. An agent takes a server for dead after `ReplaceAfter` without an answer, unless B+1 voters say that some agent has reached it in that time.
A server returns after answering for twice that time, doubled for each earlier replacement in the map's history, up to 256 times.

## Why the promises do not depend on the vote

The administrator signs a successor only if q members of every group have the map. That would let three dead sites block each other's replacement, so agents use a weaker rule:

1. x members of every group have the map.
2. Every group that this map moves has been fenced by q of its previous members.

A move takes effect only through its fence, and q+x exceeds n+b. So once a map has moved a group, no other map of its epoch gets a successor, and all later maps descend from it.
By the second rule, a move that was never fenced has no successor either. Forks thus differ only in members that never became active.

Up to five sites may be down under this rule. Beyond that, one group with fewer than x members stops all healing. That case needs evacuation, which has to trust the vote.

## Wrong guesses

| First design | Why it failed | Now |
|---|---|---|
| q members in more than half of the partitions have the map | That keeps forks one epoch deep. But the losing map may have moved a group that the winner left frozen. Its new member, two laggards and two liars then serve a stale read. | x members of every group |
| Hosts check the signer against the revocation list, and another agent signs again after a revocation | A host that lags could never learn the current map. One that missed the revocation would accept any epoch from the thief, and never leave it. | An agent's amendment needs the endorsements of B+n-q sites, which is five by default. They check the certificate when they vote, and sign the next epoch only. Hosts check no revocation. |
| Endorsements alone | Five lying sites could then skip the fence. | An amendment needs an agent's signature too. |
| The change stays open until the dead server returns, so that it keeps its copies | `erase` refuses during a change, which could last for days. | The change closes, and a returning server is filled again. |
| An explicit group for each partition that lags | On paper, about 230 kB in each entry of the history, for two dead sites of 13 | Stages with a bitmap of 2 kB |
| The agents' signed tables of disk positions show who is dead | An entry changes only with the server's log, and needs a shared clock to state an age. | Soft state on the voters |

## Evidence

- `TestSelfHealingChangesUnderLoad` kills one of eleven server processes under load, with two healers that have only agents' certificates. No operation fails, and the history is linearizable.
- `internal/harness/simulation/healing_test.go` covers three dead sites, a bad link, a cut-off agent, a flapping server, both rules above, and the administrator's commands.
- `TestSelfHealingKeepsThePromises` adds hasty replacements to all faults of an ordinary seed, and every voter lies in half of the seeds. 1,800 seeds with about 2,100 amendments gave no wrong answer.
  Its first campaign found that `cluster apply` failed if an amendment preceded its first step. It now plans again.
- In one run on twelve processes with a replaced server, `export`, `erase`, `recover --dry-run` and the removal of that server succeeded. A new client could still learn the map after its signer's revocation.

The seeds check no progress, and the simulator signs amendments with the authority's key. No negative control yet turns a missing rule into a wrong answer; the scripts only check that agents obey both rules.

## What remains

Before `init` and `finish-upgrade` set `AllowsAmendments`:

1. Add `replace_after` to `repair.toml`, with a default of 15 minutes, and pass it to the agent with `Credentials.SignStatement`. Write the manual's page.
2. Add tests of `erase`, the archives, `recover`, `settle` and `export` while a server is replaced. `recover` ends if an amendment interrupts it. A group that stays frozen keeps the change open, and so blocks `erase`.
3. Keep the replacements through `cluster apply`. Today it moves the groups back to a dead server that is still in the inventory, and the agents then replace it again.
4. An agent cannot sign the administrator's map. A command that is killed during its vote therefore stops the healing until the next command. `status` and an alert must show that.
5. Limit the rate of the copies. A replacement has no copy ahead, and a returning server is filled from scratch.
6. Add progress checks and negative controls to the seeds, and test that proposers ignore the proposal of a revoked agent.
7. Make the voters complete when `finish-upgrade` is repeated after a kill. Agents cannot do that while all are incomplete.

Evacuation from five survivors, leases and the gateway's downtime copy are not begun.
