package repair

import (
	"crypto/sha256"
	"fmt"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Settle decides an undecided record and returns its version. isAuthentic reports whether a client
// wrote the version with those stored bytes, which takes the encryption secret to tell.
//
// If a read does not decide, Settle writes back the highest authentic version that any member holds,
// as its crashed writer could have done, and reads again. That read still has to exclude every higher version.
func Settle(env Environment, record wire.RecordID, isAuthentic func(wire.Version, []byte) bool) (wire.Version, error) {
	session := NewSession(env)
	session.ExchangeMaps(getMembers(env.Store().Map(), env.Store().Map().GetPartition(record)))
	clusterMap := env.Store().Map()
	options := register.ReadOptions{CatchUp: &register.CatchUp{Target: noTarget, RecoveringSources: true}, Map: clusterMap.ID()}
	if result, err := env.Read(record, options, decisionTimeout); err == nil {
		return result.Version, nil
	}
	var highest *wire.Reply
	for _, reply := range session.readMembers(clusterMap, record, wire.ValueHighest) {
		if reply != nil && hasValidValue(reply) && (highest == nil || highest.ValueVersion.Less(reply.ValueVersion)) && isAuthentic(reply.ValueVersion, reply.Value) {
			highest = reply
		}
	}
	if highest != nil {
		acknowledgementCount := 0
		fanOut{
			session: session,
			servers: getMembers(clusterMap, clusterMap.GetPartition(record)),
			getRequest: func(int) *wire.Request {
				return newStoreRequest(clusterMap, record, highest.ValueVersion, highest.Value)
			},
			handleReply: func(_ int, reply *wire.Reply) {
				if reply != nil {
					acknowledgementCount++
				}
			},
			isComplete: func() bool { return acknowledgementCount >= clusterMap.Thresholds().WriteQuorum },
		}.run()
	}
	result, err := env.Read(record, options, valueTimeout)
	if err != nil {
		return wire.Version{}, fmt.Errorf("record %s stays undecided until more of its servers respond: %w", record, err)
	}
	return result.Version, nil
}

// hasValidValue reports whether reply has a value that hashes to the digest of its version.
func hasValidValue(reply *wire.Reply) bool {
	return !reply.ValueVersion.IsZero() && sha256.Sum256(reply.Value) == reply.ValueVersion.Digest
}
