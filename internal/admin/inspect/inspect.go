// Package inspect shows what each member of a record's group answers, next to the result of the vote.
package inspect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// memberTimeout keeps a silent member from delaying the report for the caller's whole timeout.
const memberTimeout = 3 * time.Second

// Verdicts compare one member's reply with the vote. A write that runs during the
// inspection can make a correct member appear behind or outvoted.
const (
	VerdictAgrees      = "agrees"      // it holds the voted version and has committed nothing higher
	VerdictBehind      = "behind"      // it has committed a lower version and lacks the voted one
	VerdictOutvoted    = "outvoted"    // it claims to have committed a higher version
	VerdictCorrupt     = "corrupt"     // its value does not match its digest
	VerdictRefused     = "refused"     // it replied with an error status
	VerdictUnreachable = "unreachable" // it sent no valid reply
	VerdictReplied     = "replied"     // the vote failed, so there is nothing to compare with
)

// Outcomes of the vote.
const (
	OutcomeFound       = "found"
	OutcomeNotFound    = "not_found"
	OutcomeUnavailable = "unavailable"
)

// Report is the result of Inspect.
type Report struct {
	RecordID       string    `json:"record_id"`
	Partition      uint32    `json:"partition"`
	Epoch          uint64    `json:"epoch"`
	Faults         int       `json:"faults"`
	ExclusionCount int       `json:"exclusion_count"` // x: matching replies that decide a read
	Replicas       []Replica `json:"replicas"`
	Vote           Vote      `json:"vote"`
}

// Content is one version of the record and its decrypted value.
type Content struct {
	Version      string `json:"version,omitempty"` // empty if there is no record
	Writer       string `json:"writer,omitempty"`
	Deleted      bool   `json:"deleted,omitempty"`
	ValueBytes   int    `json:"value_bytes,omitempty"`
	Value        []byte `json:"value,omitempty"`
	ValueProblem string `json:"value_problem,omitempty"` // why there is a version but no value
}

// Replica is one member's reply. Its Content is the member's committed version.
type Replica struct {
	ID      string `json:"id"`
	Site    string `json:"site"`
	Verdict string `json:"verdict"`
	Content
	Pending               []string `json:"pending,omitempty"`
	Error                 string   `json:"error,omitempty"`
	RoundTripMilliseconds float64  `json:"round_trip_ms,omitempty"`
}

// Vote is the result of an ordinary read.
type Vote struct {
	Outcome string `json:"outcome"`
	Content
	AgreeingCount int    `json:"agreeing_count"`
	Rounds        int    `json:"rounds,omitempty"`
	Error         string `json:"error,omitempty"`
	Err           error  `json:"-"` // wraps register.ErrUnavailable
}

// memberReply has either reply or err.
type memberReply struct {
	server    cluster.Server
	reply     *wire.Reply
	err       error
	roundTrip time.Duration
}

// Inspect asks every member for the record and, at the same time, runs an ordinary read.
// The report lists the members' replies even if that read fails.
func Inspect(ctx context.Context, c *coordinator.Coordinator, keyring *envelope.Keyring, key string) *Report {
	record := keyring.GetRecordID(key)
	for {
		clusterMap := c.Map()
		var replies []memberReply
		var asking sync.WaitGroup
		asking.Go(func() { replies = askMembers(ctx, c, clusterMap, record) })
		result, err := c.Read(ctx, record, register.ReadOptions{})
		asking.Wait()
		if _, openErr := keyring.Open(record, result.Version.ETag(), result.Value); errors.Is(openErr, envelope.ErrUnknownKey) {
			_ = records.NewStore(c, keyring).FetchValueKeys(ctx) // The report otherwise names the missing key.
		}
		if c.Map() == clusterMap || ctx.Err() != nil {
			return newReport(clusterMap, decoder{keyring, record}, replies, result, err)
		}
	}
}

func askMembers(ctx context.Context, c *coordinator.Coordinator, clusterMap *cluster.Map, record wire.RecordID) []memberReply {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	group := slices.Sorted(slices.Values(clusterMap.GetGroup(clusterMap.GetPartition(record))))
	replies := make([]memberReply, len(group))
	var asking sync.WaitGroup
	for member, serverIndex := range group {
		asking.Go(func() {
			server, startedAt := clusterMap.Servers[serverIndex], time.Now()
			reply, err := c.Call(ctx, server, &wire.Request{Kind: wire.KindRead, Map: clusterMap.ID(), Record: record, ValueChoice: wire.ValueCommitted})
			replies[member] = memberReply{server, reply, err, time.Since(startedAt)}
		})
	}
	asking.Wait()
	return replies
}

func newReport(clusterMap *cluster.Map, d decoder, replies []memberReply, result register.ReadResult, voteError error) *Report {
	report := &Report{
		RecordID:       d.record.String(),
		Partition:      clusterMap.GetPartition(d.record),
		Epoch:          clusterMap.Epoch,
		Faults:         clusterMap.Faults,
		ExclusionCount: clusterMap.Thresholds().Exclusion,
	}
	var voted *wire.Version
	if voteError != nil {
		report.Vote = Vote{Outcome: OutcomeUnavailable, Error: voteError.Error(), Err: voteError}
	} else {
		voted = &result.Version
		report.Vote = Vote{Outcome: OutcomeFound, Content: d.decode(result.Version, result.Value), Rounds: result.Rounds}
		if result.Version.IsZero() || report.Vote.Deleted {
			report.Vote.Outcome = OutcomeNotFound
		}
		if report.Vote.Outcome == OutcomeNotFound && clusterMap.Recovery.IsPartitionSuspended(report.Partition) {
			err := fmt.Errorf("%w: %w", register.ErrUnavailable, cluster.ErrAwaitsRestore)
			report.Vote = Vote{Outcome: OutcomeUnavailable, Error: err.Error(), Err: err}
		}
	}
	for _, member := range replies {
		replica := d.describeReplica(member, voted)
		if replica.Verdict == VerdictAgrees {
			report.Vote.AgreeingCount++
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}

// decoder decrypts the values of one record.
type decoder struct {
	keyring *envelope.Keyring
	record  wire.RecordID
}

func (d decoder) decode(version wire.Version, stored []byte) Content {
	if version.IsZero() {
		return Content{}
	}
	content := Content{Version: version.String()}
	if version.IsErasure() {
		content.Deleted = true
	} else if stored == nil {
		content.ValueProblem = "value withheld"
	} else if plaintext, err := d.keyring.Open(d.record, version, stored); err != nil {
		content.ValueProblem = fmt.Sprintf("value does not decrypt: %v", err)
	} else {
		content.Writer, content.Deleted = plaintext.Writer, plaintext.Deleted
		content.Value, content.ValueBytes = plaintext.Value, len(plaintext.Value)
	}
	return content
}

// describeReplica compares a reply with voted, which is nil if the vote failed.
func (d decoder) describeReplica(member memberReply, voted *wire.Version) Replica {
	replica := Replica{ID: member.server.ID, Site: member.server.Site}
	if member.err != nil {
		replica.Verdict, replica.Error = VerdictUnreachable, member.err.Error()
		return replica
	}
	reply := member.reply
	replica.RoundTripMilliseconds = float64(member.roundTrip.Microseconds()) / 1000
	if reply.Status != wire.StatusOK {
		replica.Verdict, replica.Error = VerdictRefused, reply.Status.String()
		return replica
	}
	var stored []byte
	if reply.ValueVersion == reply.Committed {
		stored = reply.Value
	}
	replica.Content, replica.Verdict = d.decode(reply.Committed, stored), getVerdict(reply, voted)
	for _, version := range reply.Versions {
		replica.Pending = append(replica.Pending, version.String())
	}
	return replica
}

func getVerdict(reply *wire.Reply, voted *wire.Version) string {
	switch {
	case !reply.ValueVersion.IsZero() && !reply.ValueVersion.MatchesValue(reply.Value):
		return VerdictCorrupt
	case voted == nil:
		return VerdictReplied
	case reply.Committed == *voted || slices.Contains(reply.Versions, *voted):
		return VerdictAgrees
	case reply.Committed.Less(*voted):
		return VerdictBehind
	}
	return VerdictOutvoted
}

// RemoveValues deletes the decrypted values, so that the report holds no patient data.
func (r *Report) RemoveValues() {
	r.Vote.Value = nil
	for index := range r.Replicas {
		r.Replicas[index].Value = nil
	}
}
