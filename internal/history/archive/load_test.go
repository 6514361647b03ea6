package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// This file runs a whole archive under load in virtual time.

const (
	loadWritesPerSecond = 600
	loadDuration        = 12 * time.Second
	loadRoundTrip       = 30 * time.Millisecond
	// replacedValueLifetime is how long a server keeps a replaced value. The load replaces each value at once.
	replacedValueLifetime = 5 * time.Second

	// The members refuse the archive's map during the last mapRefusalTime of each mapChangeInterval.
	mapChangeInterval = 4 * time.Second
	mapRefusalTime    = time.Second
)

// loadFault has the behavior of the first faultyCount members.
type loadFault struct {
	faultyCount int
	// isPaused makes them answer nothing. Otherwise they are the first to report each version.
	isPaused bool
	// denialDelay, unless 0, is the time after which they deny having a value. They also keep their measured delay at 0.
	denialDelay time.Duration
	changesMap  bool
}

type loadGroup struct {
	*testGroup
	loadFault
	startedAt time.Time
}

func encodeLoadValue(version wire.Version) []byte {
	return binary.BigEndian.AppendUint64(nil, version.Counter)
}

func (g *testGroup) writeLoadVersion(counter uint64) versionID {
	record := wire.RecordID{byte(counter)}
	version := wire.Version{Counter: counter + 1, UnixNano: time.Now().UnixNano()}
	version.Digest = sha256.Sum256(encodeLoadValue(version))
	g.sendRequest(allMembers, wire.Request{Kind: wire.KindStore, Record: record, Version: version, IsOriginal: true})
	g.sendRequest(allMembers, wire.Request{Kind: wire.KindCommit, Record: record, Version: version})
	return versionID{record, version}
}

func (g loadGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	index, _ := g.clusterMap.FindServer(server.ID)
	isFaulty, isFetch := index < g.faultyCount, request.Kind == wire.KindFetch
	delay := loadRoundTrip
	switch {
	case isFaulty && isFetch && g.denialDelay > 0:
		delay = g.denialDelay
	case isFaulty && (isFetch || g.isPaused):
		delay = time.Hour
	case isFaulty:
		delay = 0
	}
	if !clock.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	if !isFetch {
		reply, err := g.testGroup.Call(ctx, server, request)
		if !isFaulty {
			time.Sleep(pollInterval) // The liars report first.
		}
		return reply, err
	}
	if g.changesMap && time.Since(g.startedAt)%mapChangeInterval >= mapChangeInterval-mapRefusalTime {
		return &wire.Reply{Status: wire.StatusWrongMap}, nil
	}
	if version := request.Versions[0]; !isFaulty && time.Since(time.Unix(0, version.UnixNano)) < replacedValueLifetime {
		return &wire.Reply{Value: encodeLoadValue(version)}, nil
	}
	return &wire.Reply{}, nil
}

// countMissingValues runs the load beside a new archive.
func (g loadGroup) countMissingValues() (missingCount int) {
	opened, err := Open(g, Options{Directory: g.TempDir(), Retention: time.Hour, Logger: slog.Default()})
	g.check(err)
	ctx, cancel := context.WithCancel(g.Context())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	time.Sleep(2 * time.Second) // The archive counts a journal's entries after its first read.
	var written []versionID
	for counter := range uint64(loadWritesPerSecond * loadDuration.Seconds()) {
		written = append(written, g.writeLoadVersion(counter))
		for _, server := range g.clusterMap.Servers[:g.faultyCount] {
			if g.denialDelay > 0 {
				opened.fetchDelays.recordDelay(server.ID, 0, true)
			}
		}
		time.Sleep(time.Second / loadWritesPerSecond)
	}
	time.Sleep(2 * replacedValueLifetime)
	cancel()
	running.Wait()
	for _, id := range written {
		hasValue, err := opened.database.hasValue(id)
		g.check(err)
		if !hasValue {
			missingCount++
		}
	}
	g.check(opened.Close())
	return missingCount
}

// emptyPools drops the channels that Pebble keeps in a sync.Pool, because none may enter or leave a synctest bubble.
// For the same reason, no other test may run in parallel with a bubble.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}

// 0.6 archive-10, 0.6 archive-17, s2ops-18
func TestRunningArchiveLosesNoValueUnderLoad(t *testing.T) {
	const denialDelay = fetchHedgeDelay - time.Millisecond
	for name, fault := range map[string]loadFault{
		"silent liars":                                 {faultyCount: 2},
		"liars that reset their delay":                 {faultyCount: 2, denialDelay: denialDelay},
		"map changes and a paused server":              {faultyCount: 1, isPaused: true, changesMap: true},
		"map changes and silent liars":                 {faultyCount: 2, changesMap: true},
		"map changes and liars that reset their delay": {faultyCount: 2, denialDelay: denialDelay, changesMap: true},
	} {
		t.Run(name, func(t *testing.T) {
			emptyPools()
			defer emptyPools()
			synctest.Test(t, func(t *testing.T) {
				g := loadGroup{&testGroup{T: t, clusterMap: newTestMap(t, 10)}, fault, time.Now()}
				if missingCount := g.countMissingValues(); missingCount > 0 {
					t.Errorf("the archive lacks %d values, expected none", missingCount)
				}
			})
		})
	}
}
