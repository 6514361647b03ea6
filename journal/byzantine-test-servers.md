# Liars that collude without talking

A test of the vote needs b liars that report the same forgery, and a forgery that a client would accept if the vote failed.
Otherwise the digest or the decryption rejects it, and the test passes for another reason.

| Problem | Options | Choice |
|---|---|---|
| Separate processes must send the same bytes | A shared file or socket; derive everything | Derive the nonce from the record, the counter and a salt. `--alone` draws the salt. |
| The forged counter | The real one plus 1; a constant | 2^40. During a write the liars' replicas differ, and so would their forgeries. |
| The plaintext names the record's key, which servers never see | Leave it empty; learn it | The liar decrypts the real value. For an absent record the key stays empty. |
| The replica refuses clients while it recovers | A second store for the liar; another role | The wrapper passes a client's request on with the repair role. The product needs no hook. |
| `stale` loses acknowledged writes, so after a switch to `honest` it would still be faulty | Apply the writes and serve a copy of the old state; restart | Restart the wrapped server, which then catches up. The copy would grow with every record written. |

`corrupt-value` was added because no other behavior sends a value that fails its digest, which detection counts.
