// Package cluster defines the signed cluster map, the placement of partitions on servers,
// the signed revocation list, and a host's store of both documents.
package cluster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// MaxMapBytes lets one frame carry both a map and a revocation list.
const MaxMapBytes = 3 << 20

var (
	mapFormat         = signing.Format{Header: "maskstore-map/2\n", MaxBytes: MaxMapBytes}
	version1MapFormat = signing.Format{Header: "maskstore-map/1\n", MaxBytes: MaxMapBytes} // lacks only optional fields
)

// Limits and defaults of a map.
const (
	DefaultPartitionCount = 1 << 14
	MaxPartitionCount     = 1 << 18
	MaxServerCount        = 1 << 13
)

// ErrNotActivated means that the cluster is still in epoch 0.
var ErrNotActivated = errors.New(`the cluster is not activated; start every server and repair agent, and run "maskstore cluster activate"`)

// ErrUpgradeUnfinished means that the map has no ballots yet. The cluster then serves only reads.
var ErrUpgradeUnfinished = errors.New(`the cluster serves only reads until its upgrade is finished; run "maskstore cluster finish-upgrade"`)

// Server is one storage server. Its ID is the one in its certificate.
type Server struct {
	ID      string `json:"id" toml:"id"`
	Site    string `json:"site" toml:"site,omitempty"`
	Address string `json:"address" toml:"address"` // host:port
	Domains `toml:"-"`
}

// WithoutDomains returns the fields that identify a connection to the server.
func (s Server) WithoutDomains() Server {
	s.Domains = Domains{}
	return s
}

// Map is one epoch of a cluster's membership. A Map that SignMap or ParseMap returned is
// immutable and safe for concurrent use. To derive another, change a copy and sign it.
type Map struct {
	ClusterID string `json:"cluster_id"`
	// Epoch is 0 until the cluster is activated.
	Epoch          uint64 `json:"epoch"`
	Faults         int    `json:"faults"`
	GroupSize      int    `json:"group_size"`
	PartitionCount int    `json:"partition_count"`
	// RecordIDCheck identifies the record ID secret, so that a wrong secret never looks like an absent record.
	RecordIDCheck []byte `json:"record_id_check"`
	// ActivationID is drawn when the cluster is activated, and never changes. A host that has seen it
	// therefore refuses a second activation of the same files, which would be empty. Format 1 has none.
	ActivationID string `json:"activation_id,omitempty"`
	// ValueKeyID names the only key with which clients may encrypt. If it is empty, as in format 1,
	// they use the active key of their secrets file.
	ValueKeyID []byte `json:"value_key_id,omitempty"`
	// ReplacedValueKeyIDs names the earlier keys, with which records may still be encrypted.
	ReplacedValueKeyIDs [][]byte `json:"-"`
	// CreatedAt has no effect. Stored maps have it, and decoding refuses an unknown field.
	CreatedAt time.Time `json:"created_at,omitzero"`
	Servers   []Server  `json:"servers"`
	// Transition is set while a change of several epochs moves the groups. Servers then has the departing servers too.
	Transition Transition `json:"transition,omitzero"`
	// PreviousServers is, during a change, the last membership whose groups were all active.
	PreviousServers    []Server   `json:"previous_servers,omitempty"`
	PreviousTransition Transition `json:"previous_transition,omitzero"`
	// ForkedMemberships, if set, suspends the cluster: no server becomes active under this map.
	// They may still be in service under the maps of a fork, and the next epoch requires that they are fenced.
	ForkedMemberships [][]Server `json:"forked_memberships,omitempty"`
	// ForkedTransitions holds their transitions, by index in ForkedMemberships.
	ForkedTransitions map[int]Transition `json:"forked_transitions,omitempty"`
	// ParentHash is the hash in the ID of the map from which this one was derived. Format 1 has none.
	ParentHash uint64 `json:"parent_hash,omitempty,string"`
	// History holds the changes of the latest epochs, the oldest first. An epoch between two entries changed no server.
	History []Change `json:"history,omitempty"`
	// BallotEpoch is the first epoch in which records are written in ballots, or 0. It never changes once it is set.
	// A program without ballots refuses a map with this field, and its error shows the field's name. It therefore
	// cannot name such a map in a request, over TLS or in a datagram, and every server refuses it.
	BallotEpoch uint64 `json:"requires_release_0.5.0_since_epoch,omitempty"`
	// BallotTime is when an upgrade set BallotEpoch, on the administrator's clock.
	BallotTime time.Time `json:"ballot_time,omitzero"`
	// RegisterDeletionEpoch is the first epoch without the auxiliary registers from before BallotEpoch, or 0.
	RegisterDeletionEpoch uint64 `json:"register_deletion_epoch,omitempty"`
	// Release8Epoch is the first epoch in which the protocol rules of release 0.8.0 apply, or 0. It never changes once
	// it is set. Like BallotEpoch, it locks out the programs that lack those rules.
	Release8Epoch uint64 `json:"requires_release_0.8.0_since_epoch,omitempty"`
	// SitesToRevoke names the sites that the last finished change has removed, and whose revocation follows its closing
	// epoch. So every copy of the administrator's directory notices a missing revocation. It needs RequiresRelease8.
	SitesToRevoke []string `json:"sites_to_revoke,omitempty"`
	// AllowsAmendments lets repair agents replace dead servers. No command sets it yet; journal/self-healing.md
	// lists what must be built first.
	AllowsAmendments bool `json:"allows_amendments,omitempty"`
	// Recovery is the document's extension line.
	Recovery Recovery `json:"-"`

	base              *Map // the authority's map that this one amends, or nil
	signed            []byte
	getWireForm       func() []byte
	publicKey         ed25519.PublicKey
	id                wire.MapID
	thresholds        quorum.Thresholds
	placement         *placement
	previousPlacement *placement // nil outside a change
}

// mapExtension is the extension line of a signed map.
type mapExtension struct {
	Format int `json:"format"`
	*Recovery
}

const mapExtensionFormat = 1

// SignMap validates the exported fields of spec and returns a signed map that aliases none of them.
func SignMap(spec Map, key ed25519.PrivateKey) (*Map, error) {
	m := &spec
	m.base = nil
	m.RecordIDCheck, m.Servers, m.PreviousServers = slices.Clone(m.RecordIDCheck), slices.Clone(m.Servers), slices.Clone(m.PreviousServers)
	m.History, m.ValueKeyID = slices.Clone(m.History), slices.Clone(m.ValueKeyID)
	m.ForkedMemberships, m.Recovery = slices.Clone(m.ForkedMemberships), m.Recovery.clone()
	for index, servers := range m.ForkedMemberships {
		m.ForkedMemberships[index] = slices.Clone(servers)
	}
	m.encodeValueKeyIDs()
	var extensions []any
	if !reflect.ValueOf(m.Recovery).IsZero() {
		extensions = append(extensions, mapExtension{mapExtensionFormat, &m.Recovery})
	}
	signed, err := mapFormat.Sign(m, key, extensions...)
	if err == nil {
		err = m.initialize(signed, key.Public().(ed25519.PublicKey))
	}
	if err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	return m, nil
}

// parsedMaps is a direct-mapped cache, so that all clients in a process share one Map and its placement table.
var (
	parsedMaps    [16]atomic.Pointer[Map]
	parsedMapSeed = maphash.MakeSeed()
)

// ParseMap verifies and decodes the result of Signed or WireForm. The result does not alias document.
func ParseMap(document []byte, key ed25519.PublicKey) (*Map, error) {
	signed, err := decompressMap(document)
	if err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	slot := &parsedMaps[maphash.Bytes(parsedMapSeed, signed)%uint64(len(parsedMaps))]
	if cached := slot.Load(); cached != nil && cached.publicKey.Equal(key) && bytes.Equal(cached.signed, signed) {
		return cached, nil
	}
	parse := parseAuthorityMap
	if bytes.HasPrefix(signed, []byte(amendmentFormat.Header)) {
		parse = parseAmendedMap
	}
	m, err := parse(signed, key)
	if err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	slot.Store(m)
	return m, nil
}

func parseAuthorityMap(signed []byte, key ed25519.PublicKey) (*Map, error) {
	m, format := &Map{}, mapFormat
	if bytes.HasPrefix(signed, []byte(version1MapFormat.Header)) {
		format = version1MapFormat
	}
	extension := mapExtension{mapExtensionFormat, &m.Recovery}
	err := format.Parse(signed, key, m, &extension)
	if err == nil && extension.Format != mapExtensionFormat {
		err = fmt.Errorf("extension has format %d, expected %d", extension.Format, mapExtensionFormat)
	}
	if err == nil {
		err = m.initialize(slices.Clone(signed), slices.Clone(key))
	}
	return m, err
}

// initialize validates the exported fields and sets all the others.
func (m *Map) initialize(signed []byte, publicKey ed25519.PublicKey) (err error) {
	m.decodeValueKeyIDs()
	if m.ClusterID == "" {
		return errors.New("cluster ID is empty")
	}
	if m.thresholds, err = quorum.NewThresholds(m.Faults, m.GroupSize); err != nil {
		return err
	}
	if m.PartitionCount < 1 || m.PartitionCount > MaxPartitionCount {
		return fmt.Errorf("partition count is %d, expected 1 to %d", m.PartitionCount, MaxPartitionCount)
	}
	if err := cmp.Or(m.validateMemberships(), m.Recovery.validate()); err != nil {
		return err
	}
	m.previousPlacement = nil
	if len(m.PreviousServers) > 0 {
		m.previousPlacement = getPlacement(m.PreviousMembership(), m.thresholds, m.PartitionCount)
	}
	m.placement = getPlacement(m.Membership(), m.thresholds, m.PartitionCount)
	m.getWireForm = newWireFormCache(signed, m.UsesBallots())
	digest := sha256.Sum256(signed)
	if m.base != nil { // Any agent may sign a decided amendment.
		digest = sha256.Sum256(signing.RemoveSignature(signed))
	}
	m.signed, m.publicKey = signed, publicKey
	m.id = wire.MapID{Epoch: m.Epoch, Hash: binary.BigEndian.Uint64(digest[:])}
	return nil
}

// Signed returns the signed document. The caller must not modify it.
func (m *Map) Signed() []byte { return m.signed }

// Membership returns Servers and Transition.
func (m *Map) Membership() Membership { return Membership{m.Servers, m.Transition} }

// PreviousMembership returns PreviousServers and PreviousTransition.
func (m *Map) PreviousMembership() Membership {
	return Membership{m.PreviousServers, m.PreviousTransition}
}

// ID returns the name that requests use for this map.
func (m *Map) ID() wire.MapID { return m.id }

// IsActivated reports whether records may be read and written under this map.
func (m *Map) IsActivated() bool { return m.Epoch > 0 }

// UsesBallots reports whether records may be written under this map. It is false only before the end of an upgrade from 0.4.0.
func (m *Map) UsesBallots() bool { return m.BallotEpoch != 0 }

// RequiresRelease8 reports whether every program that names this map follows the protocol rules of release 0.8.0.
// Otherwise programs of release 0.7.0 may share the cluster. "cluster finish-upgrade" makes it true.
func (m *Map) RequiresRelease8() bool { return m.Release8Epoch != 0 }

// HasFrozenLogs reports whether the cluster uses ballots, and may still have auxiliary registers from before them.
func (m *Map) HasFrozenLogs() bool { return m.BallotEpoch > 1 && !m.HasDeletedRegisters() }

// HasDeletedRegisters reports whether an absent auxiliary register may once have existed.
func (m *Map) HasDeletedRegisters() bool { return m.RegisterDeletionEpoch != 0 }

// Thresholds returns the reply counts of every group.
func (m *Map) Thresholds() quorum.Thresholds { return m.thresholds }

// GetPartition returns the partition of record. Partitions are contiguous ranges of record IDs.
func (m *Map) GetPartition(record wire.RecordID) uint32 {
	return uint32(uint64(binary.BigEndian.Uint32(record[:])) * uint64(m.PartitionCount) >> 32)
}

// GetFirstRecordID returns the lowest record ID of partition.
func (m *Map) GetFirstRecordID(partition uint32) (record wire.RecordID) {
	count := uint64(m.PartitionCount)
	binary.BigEndian.PutUint32(record[:], uint32((uint64(partition)<<32+count-1)/count))
	return record
}

// GetGroup returns the members of partition as indexes into Servers, in an order that is
// pseudorandom for each partition. The caller must not modify the result.
func (m *Map) GetGroup(partition uint32) []uint16 { return m.placement.getGroup(partition) }

// GetSourceIntersectionSize returns the size from which a set of members has a correct one among the sources of every catch-up.
func (m *Map) GetSourceIntersectionSize() int {
	return m.GroupSize - m.Thresholds().Exclusion + m.Faults + 1
}

// CountMembers returns how many members of partition are set in isSelected, which is parallel to Servers.
func (m *Map) CountMembers(partition uint32, isSelected []bool) int {
	return CountSelected(m.GetGroup(partition), isSelected)
}

// CountSelected returns the number of indexes in group that isSelected marks.
func CountSelected(group []uint16, isSelected []bool) (count int) {
	for _, index := range group {
		if isSelected[index] {
			count++
		}
	}
	return count
}

// GetPreviousGroup is like GetGroup for PreviousServers. It returns nil outside a change.
func (m *Map) GetPreviousGroup(partition uint32) []uint16 {
	if m.previousPlacement == nil {
		return nil
	}
	return m.previousPlacement.getGroup(partition)
}

// FindServer returns the index in Servers of the server with the given ID.
func (m *Map) FindServer(id string) (index int, ok bool) {
	index, ok = m.placement.indexByID[id]
	return index, ok
}

// GetPartitionsOf returns, in ascending order, the partitions whose groups contain the server.
func (m *Map) GetPartitionsOf(serverID string) []uint32 { return m.placement.getPartitionsOf(serverID) }

// GetPreviousPartitionsOf is like GetPartitionsOf for PreviousServers. It returns nil outside a change.
func (m *Map) GetPreviousPartitionsOf(serverID string) []uint32 {
	if m.previousPlacement == nil {
		return nil
	}
	return m.previousPlacement.getPartitionsOf(serverID)
}

// GetSites returns the distinct sites of Servers, in order of first appearance. The caller must not modify the result.
func (m *Map) GetSites() []string { return m.placement.sites }
