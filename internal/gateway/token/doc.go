// Package token stores and checks the bearer tokens of a gateway.
//
// A gateway has two sources of tokens. Its token file lists tokens with full access, in plain text. The token
// directory beside it has one file for each scoped token, with the token's hash. docs/security.md describes both.
//
// # Files
//
// A scoped token, such as gateway.token.d/pharmacy.toml, has this format:
//
//	format = 1
//	sha256 = '2bb80d537b1da3e38bd30361aa855686bde0eacd7162fef6a25fe97bf527a25b'
//	allow = ['read:Patient/*/MedicationRequest']
//	expires = 2027-04-09T12:00:00Z
//
// token_file itself holds tokens with full access and no expiry, in plain text. Each line is TOKEN or TOKEN NAME, and
// a token has at least 16 bytes. token revoke overwrites such a token with a comment. A name that is unprintable, or
// too long for an actor, makes the token's writes fail with 400.
//
// A secret that has a scoped file must have no other file and no line in token_file, or it is invalid. token revoke
// removes every definition of a secret.
//
// A running gateway logs an invalid file or line, refuses that token, and applies the others. It does not start with
// an invalid one, or without any token. Deleting or emptying token_file revokes its tokens. While the gateway cannot
// read that file for another reason, it keeps those that it has last read.
package token
