# Cookies that last 16 days

**Decision:** a cookie key lasts 17 days, a new one is drawn every 23 hours, a random byte before the cookie selects it, and it outlives the renewal of the server's certificate.

## The problem

Cookies lasted 24 to 48 hours, and a new server certificate discarded them all. After a long weekend or a renewal, every workstation needed a handshake with every server.
When all started without cookies on a fifth of the contract's machines, 74% of the operations failed.

## Finding the key

| Option | Decryptions for an invalid cookie | Against |
|---|---|---|
| Try every key | 18 | Anybody could make the receiving goroutine do that. |
| A key every 8 days | 3 | A stolen key would last 24 days. |
| The key's number inside the nonce | 1 | Fewer random bits, and a second path for existing cookies |
| **A random prefix of one byte** | 0.07 on average | One more byte in each request. A valid cookie takes 1.07 at most on average. |

A key from a file of version 1 has an empty prefix, so old cookies need no code of their own. It is adopted only if its serial number is that of the current certificate, since that file names no public key.
The interval is 23 hours and not 24, because the rotation is checked every 5 s and the last cookie of a key would miss 16 days by that much.

## Certificates

Each key records the certificate and the public key under which it was drawn. A renewal draws a new key at once, so that revoking the old certificate ends everything issued under it.
The old keys stay until that certificate expires or is revoked, which are the rules by which a client discards the cookie. Another public key discards them, because replacing the key is the response to a theft.

## What it costs

A `cookie-keys` file that is stolen [with the private key](bugs/stolen-cookie-keys-outlasted-a-renewal.md) decrypts 17 days of one server's recorded datagrams instead of 2, and a renewal no longer ends its use. A revoked client gains nothing, since its certificate is checked for every datagram.

A client's daily renewal does not bound the nonces under a key, as I first assumed. A replay from another address makes the server seal a cookie and a retry frame however old the datagram is.
100,000 replays a second for 17 days are 2^37 seals, and a nonce then repeats with a probability of 10^-7. I left that and documented it. A rate limit would let the same attacker block the clients that really move,
and a longer nonce would add 12 bytes to every request.
