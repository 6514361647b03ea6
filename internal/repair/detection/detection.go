// Package detection names the servers that forge replies, and those that drop the writes which they acknowledge.
// The proof of a forgery is the same as in a client. A Detector makes the reads that bring it to light.
package detection

import (
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// A server lags persistently once minLagCount checks, less than lagExpiry apart, have
// found it without a version that it had just acknowledged.
const (
	minLagCount = 3
	lagExpiry   = 5 * time.Minute
)

// Suspect is a server that sent replies which no correct server sends, counted since the agent started.
type Suspect struct {
	ID               string `json:"id"`
	Site             string `json:"site"`
	DigestMismatches uint64 `json:"digest_mismatches"`
	FalseCommits     uint64 `json:"false_commits"`
	MalformedReplies uint64 `json:"malformed_replies"`
}

// LaggingServer is an active server that stays behind although it is being repaired. That is no proof of forgery.
type LaggingServer struct {
	ID       string `json:"id"`
	Site     string `json:"site"`
	LagCount uint64 `json:"lag_count"`
}

// Detector samples servers and keeps the findings. Its methods run in tasks of its Environment.
type Detector struct {
	env    remote.Environment
	caller *remote.Caller
	lags   map[string]lag // by server ID; never iterated
}

type lag struct {
	count      uint64
	lastSeenAt time.Duration
}

// NewDetector returns a Detector that sends its requests through caller.
func NewDetector(env remote.Environment, caller *remote.Caller) *Detector {
	return &Detector{env: env, caller: caller, lags: map[string]lag{}}
}

// SampleRecord reads record from every member, as a client would, and repairs the members that lack the result.
func (d *Detector) SampleRecord(clusterMap *cluster.Map, record wire.RecordID, timeout time.Duration) {
	result, err := d.env.Read(record, register.ReadOptions{Audit: true, NeedsTable: true, Map: clusterMap.ID()}, timeout)
	if err != nil {
		return
	}
	for _, server := range remote.GetMembers(clusterMap, clusterMap.GetPartition(record)) {
		d.env.Go(func() { // A failure is either recorded as lag or says nothing about the server.
			if lacksVersion, _ := d.lacksVersion(clusterMap, server, record, result.Version); !lacksVersion {
				return
			}
			if _, err := d.caller.Call(server, remote.NewInstallRequest(clusterMap, record, remote.NewCopy(result))); err == nil {
				_ = d.VerifyStore(clusterMap, server, record, result.Version)
			}
		})
	}
}

// lacksVersion reports whether server is active and excludes version.
func (d *Detector) lacksVersion(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) (bool, error) {
	reply, err := d.caller.Call(server, &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: record, Cursor: version})
	return err == nil && reply.State == wire.StateActive && reply.Committed.Less(version) && !slices.Contains(reply.Versions, version), err
}

// VerifyStore checks that a server which has acknowledged version also reports it, and records lag if it does not.
func (d *Detector) VerifyStore(clusterMap *cluster.Map, server cluster.Server, record wire.RecordID, version wire.Version) error {
	if lacksVersion, err := d.lacksVersion(clusterMap, server, record, version); !lacksVersion {
		return err
	}
	d.lags[server.ID] = lag{count: d.getLagCount(server.ID) + 1, lastSeenAt: d.env.Now()}
	return fmt.Errorf("server %s does not report a version that it acknowledged", server.ID)
}

func (d *Detector) getLagCount(serverID string) uint64 {
	if lag := d.lags[serverID]; d.env.Now()-lag.lastSeenAt < lagExpiry {
		return lag.count
	}
	return 0
}

// ListSuspects returns the servers of the current map against which this host has proof, ordered by ID.
func (d *Detector) ListSuspects() []Suspect {
	suspects, servers := []Suspect{}, remote.GetServers(d.env.Store().Map())
	for _, e := range d.env.Evidence() {
		if e.DigestMismatches+e.FalseCommits+e.MalformedReplies > 0 && slices.ContainsFunc(servers, func(server cluster.Server) bool { return server.ID == e.ID }) {
			suspects = append(suspects, Suspect{
				ID: e.ID, Site: e.Site, DigestMismatches: e.DigestMismatches, FalseCommits: e.FalseCommits, MalformedReplies: e.MalformedReplies,
			})
		}
	}
	return suspects
}

// ListLaggingServers returns the servers of the current map that lag persistently.
func (d *Detector) ListLaggingServers() []LaggingServer {
	lagging := []LaggingServer{}
	for _, server := range remote.GetServers(d.env.Store().Map()) {
		if lagCount := d.getLagCount(server.ID); lagCount >= minLagCount {
			lagging = append(lagging, LaggingServer{ID: server.ID, Site: server.Site, LagCount: lagCount})
		}
	}
	return lagging
}
