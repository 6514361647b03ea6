# Activating a new cluster, and repeating an operator's steps

## Problem

In 0.1.0 a server's bundle held an empty data directory that was marked complete. Repeating the guide's `cp -rT` on stopped servers gave a cluster
in which every server was active and a stored record was "not found". Something has to tell a new cluster's servers that empty means complete, and
a file that says so can be copied twice.

## Options

| Option | Result |
|---|---|
| A one-time token or marker in the bundle, deleted on first use | The copy brings it back. |
| A repair agent activates a group whose members are all empty | Wiping a group's disks then gives the same wrong answer, with no operator step at all. |
| One online step, recorded in a file of the administrator | An old copy of that directory lacks the file. |
| One signed map that lists the boot IDs of the servers which are complete | Atomic, but servers that restart before they get it stay incomplete, and a second attempt cannot be told from one after a wipe. |
| **Two steps: declare servers complete in epoch 0, where they refuse all records; then sign epoch 1** | The first step can be repeated freely, since no record can exist. The second is a signed proof, held by every host, that records may exist. |

Epoch 0 needs no new request or stored field: the first step is the ordinary Activate, and every map of 0.1.0 counts as activated.

The command needs an answer from every server and agent. No smaller count is safe, because any number of disks may be lost and the one silent host may be
the last with the proof. So a liar can block an activation, at a time when running `init` without it costs nothing.

If the administrator's directory, all servers and all agents are reset together, nothing that the command can ask differs from a new cluster. Epoch 1 therefore
has a random activation ID, which later maps keep. A client that has seen one activation refuses the other, also at a higher epoch.

## Start-up time

`dev` until `ready`, alternately, on a machine with a load average near 90, so the figures are noisy. The first activation needs no 2.2 s wait, because no
acknowledgement can exist.

| Servers | 0.1.0 | With activation |
|---|---|---|
| The default: 9, and now 10 | 2.83, 2.83, 2.83 s | 0.57, 0.47, 0.64 s |
| 240 | 6.57, 7.88, 7.09 s | 5.93, 6.32, 4.54 s |

At first 240 servers gained nothing: 8.08, 8.71 and 7.56 s against 9.65, 7.35 and 7.26 s. Each server computed all groups a second time for epoch 1,
which takes about 50 ms of CPU. Consecutive maps with the same servers now share them.

## The other documented steps

| Repeated step | In 0.1.0 | Now |
|---|---|---|
| Copy a bundle over a newer map or revocation list | A bundle made after a revocation had a `state/`, which replaced both. | No bundle has a subdirectory. |
| Copy it over a renewed certificate, newer secrets, an edited configuration or token file | All went back, a deleted token included. | The documented step is `bundle install`, which replaces nothing. After a plain `cp`, old secrets cannot write. |
| Copy another host's or cluster's bundle | The files were mixed. | `bundle install` refuses. |
| `key activate` of an earlier rotation | Returned to the stolen key. | Refused |
| `key add` or `bundle` in a restored admin directory, and distribution of the file | Dropped the active key from every host. | Refused, once the directory has the current map; `key add` fetches it. |
| `bundle` with the same ID | Two valid keys, one of them missing from `cert list` | Refused |
| `init`, `cert request`, `cert renew`, `cert revoke`, `cluster apply`, `cluster quarantine` | Refused or harmless | Unchanged |

`cp -n` would have needed no command, but it keeps a file that an interruption truncated, and silently keeps another cluster's files.
