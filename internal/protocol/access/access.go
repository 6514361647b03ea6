// Package access decides which requests a principal may send. docs/security.md describes the roles.
package access

import (
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Principal is the authenticated sender of a request.
type Principal struct {
	// ID is that of the sender's certificate.
	ID string
	// Role may be lower than that of the certificate, while a server cannot tell whether that is revoked.
	Role pki.Role
	// UsesDatagrams says that a cookie has authenticated the sender, and not a TLS handshake.
	UsesDatagrams bool
}

// NewPrincipal returns the principal that has presented a certificate with identity.
func NewPrincipal(identity pki.Identity) Principal {
	return Principal{ID: identity.ID, Role: identity.Role}
}

// senders is a set of the ways in which a request can arrive.
type senders uint8

const (
	clientInDatagram senders = 1 << iota
	clientOnConnection
	repairAgent
	administrator

	operators   = repairAgent | administrator
	connections = clientOnConnection | operators
	everyone    = clientInDatagram | connections
)

// permittedSenders has a row for each kind of request. No server may send any.
var permittedSenders = [256]senders{
	wire.KindRead:    everyone,
	wire.KindFetch:   everyone,
	wire.KindQuery:   everyone,
	wire.KindPrepare: everyone,
	wire.KindStore:   everyone,
	wire.KindCommit:  everyone,
	wire.KindTicket:  everyone,

	wire.KindSearchChunks: everyone,
	wire.KindExchange:     everyone,

	wire.KindStatus:      connections,
	wire.KindReportTerms: connections,

	wire.KindSummarize: operators,
	wire.KindSketch:    operators,
	wire.KindList:      operators,
	wire.KindActivate:  operators,
	wire.KindMark:      operators,
	wire.KindRemove:    operators,
	wire.KindInstall:   operators,
	wire.KindAdvance:   operators,
	wire.KindSetFloor:  operators,
	wire.KindReinstate: repairAgent,
	wire.KindHeartbeat: operators,
	wire.KindVote:      operators,

	wire.KindMarkStaleDisk:     operators,
	wire.KindChangeDirectoryID: operators,
	wire.KindResetPartition:    operators,
	wire.KindAcceptDisk:        repairAgent,
	wire.KindMarkIncomplete:    administrator,
	wire.KindConfirmCopies:     administrator,

	wire.KindFetchBatch:   operators,
	wire.KindInstallBatch: operators,

	wire.KindEndorse: repairAgent,
	wire.KindAdmit:   repairAgent,

	wire.KindFollowJournal:     repairAgent,
	wire.KindReadJournal:       repairAgent,
	wire.KindExchangePositions: repairAgent,

	wire.KindReportOpeningTerms: repairAgent,
	wire.KindRefuteMissedWrites: repairAgent,
}

// IsAuthorized reports whether principal may send request.
func IsAuthorized(principal Principal, request *wire.Request) bool {
	permitted := permittedSenders[request.Kind]
	if request.Record.IsReserved() && request.Kind != wire.KindRead && request.Kind != wire.KindFetch {
		permitted &= operators
	}
	return permitted&classifyPrincipal(principal) != 0
}

func classifyPrincipal(principal Principal) senders {
	switch {
	case principal.UsesDatagrams && principal.Role == pki.RoleClient:
		return clientInDatagram
	case principal.UsesDatagrams:
		return 0 // A stolen cookie key must not grant another role.
	case principal.Role == pki.RoleClient:
		return clientOnConnection
	case principal.Role == pki.RoleRepair:
		return repairAgent
	case principal.Role == pki.RoleAdmin:
		return administrator
	default:
		return 0
	}
}
