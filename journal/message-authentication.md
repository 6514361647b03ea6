# Authenticating a whole message

**Decision:** a payload whose fragments were not sealed together must match its content ID, and a server decodes every frame of a message before it executes one.

## The problem

Every fragment was authenticated, and fragments combined if their keys, message ID, content ID and count were equal. That assumed equal boundaries. But a router can copy a request from an IPv6 address
and forward the retry frame. Its cookie is 12 bytes longer, so the retransmission has other boundaries. One fragment of each gave a payload that lacked 12 bytes, and the server executed its frames until one failed to decode.
With nine correct servers on one core, 37 and 8 of 2,000 reads of existing records returned `ErrNotFound` in two runs. After the fix, none did in two runs, with unchanged clients.

## Options

Times are for opening and joining one message, on a loaded 32-core AMD EPYC virtual machine, three alternated runs each.

| Option | 2,200 bytes, µs | 64 KiB, µs | |
|---|---|---|---|
| No check (the fault) | 3.8; 3.6; 2.9 | 83; 101; 63 | |
| Always verify the content ID (7efe5e7) | 6.1; 5.8; 5.8 | 160; 136; 126 | Every server pays this for every Store of 2 KB. |
| **Verify it unless all fragments have one transmission number and one cookie length** | 3.7; 2.8; 4.1 | 83; 67; 87 | A mixed message is dropped, and the next transmission arrives. |
| Add the cookie length to the reassembly key | Not built | | Sound today, but silently wrong once anything else moves a boundary between transmissions |
| Cookies of one length; a new message ID for each cookie | Not built at the server | | The first leaves the assumption in place, and the second does nothing for clients of 0.2.0. New clients do draw a new ID, which protects them at old servers. |

Decoding first is a second barrier: a payload that is 12 bytes short does not end at a frame boundary. It costs no second pass, because the server keeps the decoded requests.

## The fuzzer

`FuzzAttackerWithoutKeys` runs the production `DatagramServer` against two clients that behave as those of 0.2.0. The input drops, repeats, reorders, readdresses and splices datagrams, lets time pass and restarts the server.
Every executed request and every accepted reply must equal one that was sent, and no message may count as malformed.

| Code | Result |
|---|---|
| Fixed | No failure in 1.1 million executions (5 minutes) with the first fix, and 0.9 million (3 minutes) with the last |
| Without the content check | 2 of the 66 seeds fail: the server parses a message that nobody sent. |
| Without either barrier | 2 of the 66 seeds fail. With only the undisturbed seed, the fuzzer found an altered Store that was executed after 1.3, 0.8 and 0.6 s. |

The first version found nothing in three runs of 100 s. Coverage gives no hint that two fragments belong to different transmissions, so one step now routes a whole transmission and forwards the answers.
That alone did not help either: the first message had only Reads, and my reverted server dropped the last frame that it had decoded, which is the altered one. Both were changed together, so their shares are unknown.

## Further cases

| Case | Result |
|---|---|
| Replies | They have no cookie, so their boundaries are fixed, and two replies to one message have different content IDs. Clients of 0.2.0 were never affected. |
| The header of one fragment with the payload of another | Each fragment passes the address and time checks by itself. The deadline and the reply limit come from the last one, which the client sealed for the same payload. |
| Another client's cookie; a reflected or truncated datagram | The cookie is associated data, and each direction has its own key. |
| A malformed or 65th frame after valid ones | Nothing is executed. |
