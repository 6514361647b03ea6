package archive

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/history/journal"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// This file emulates the servers of the national target for the benchmarks. Nine operations in ten are reads by idle
// workstations, which all ten members journal. The others are edits of 2 KB. Keys follow a Zipf distribution.
// Every message passes through the wire codec. The emulation omits TLS and sockets.

const (
	emulatedServerCount = 480
	emulatedRecordCount = 160e6
	emulatedClientCount = 500_000
	emulatedValueCount  = 4096
	emulatedValueBytes  = 2150
	operationsPerEdit   = 10
)

func mixBits(value uint64) uint64 {
	value = (value + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>29) * 0x94d049bb133111eb
	return value ^ value>>32
}

func getEmulatedRecordID(keyIndex uint32) (record wire.RecordID) {
	binary.BigEndian.PutUint64(record[:], mixBits(uint64(keyIndex)<<8))
	binary.BigEndian.PutUint64(record[8:], mixBits(uint64(keyIndex)<<8+1))
	return record
}

const emulatedClientIDBytes = len("ward-000000")

func appendEmulatedClientID(text []byte, number uint64) []byte {
	text = append(text, "ward-000000"...)
	for index, rest := len(text)-1, number%emulatedClientCount; rest > 0; index, rest = index-1, rest/10 {
		text[index] += byte(rest % 10)
	}
	return text
}

func formatEmulatedClientID(number uint64) string { return string(appendEmulatedClientID(nil, number)) }

type emulatedEntry struct {
	operationIndex, keyIndex uint32
	event                    wire.JournalEvent
	rangeIndex               uint8
}

type emulatedServer struct {
	mutex       sync.Mutex
	entries     []emulatedEntry // the last journal.Capacity at least
	firstOffset uint64
	// archives is a real journal without entries, which tracks the archives and their lag.
	archives journal.Journal
}

type emulatedCluster struct {
	clusterMap *cluster.Map
	rate       float64 // operations per second
	startedAt  time.Time
	servers    [emulatedServerCount]emulatedServer
	values     [emulatedValueCount][]byte
	digests    [emulatedValueCount][32]byte
	pages      sync.Pool // of *wire.JournalPage
	// editedKeys and replacedAt have, for each edit, its key and the index of the operation that has replaced it.
	editedKeys []uint32
	replacedAt []atomic.Uint32
}

func newEmulatedCluster(b *testing.B, rate float64, duration time.Duration) *emulatedCluster {
	spec := cluster.Map{
		ClusterID: "test", Faults: 2, GroupSize: 10, PartitionCount: cluster.DefaultPartitionCount,
		RecordIDCheck: make([]byte, 16), Epoch: 1, BallotEpoch: 1, Release8Epoch: 1,
	}
	for index := range emulatedServerCount {
		name := fmt.Sprintf("s%04d", index)
		spec.Servers = append(spec.Servers, cluster.Server{ID: name, Site: fmt.Sprint("site-", index/2), Address: name + ":1"})
	}
	clusterMap, err := cluster.SignMap(spec, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		b.Fatal(err)
	}
	editCount := int(rate*duration.Seconds()) / operationsPerEdit
	c := &emulatedCluster{clusterMap: clusterMap, rate: rate, editedKeys: make([]uint32, editCount+1)}
	c.replacedAt = make([]atomic.Uint32, editCount+1)
	c.pages.New = func() any { return &wire.JournalPage{} }
	random := rand.NewChaCha8([32]byte{})
	for index := range c.values {
		c.values[index] = make([]byte, emulatedValueBytes)
		_, _ = random.Read(c.values[index]) // It never fails.
		c.digests[index] = sha256.Sum256(c.values[index])
	}
	return c
}

func (c *emulatedCluster) getTime(operationIndex uint32) time.Time {
	return c.startedAt.Add(time.Duration(float64(operationIndex) / c.rate * 1e9))
}

func (c *emulatedCluster) getVersion(operationIndex uint32) wire.Version {
	return wire.Version{
		Counter: uint64(operationIndex), Digest: c.digests[operationIndex/operationsPerEdit%emulatedValueCount],
		RecordBallot: wire.RecordBallot{Term: 1, Round: uint64(operationIndex)},
	}
}

// generateOperations returns after the last operation.
func (c *emulatedCluster) generateOperations() {
	const batchSize = 256
	lastEdits := map[uint32]uint32{}
	for index := uint32(1); int(index) < len(c.editedKeys)*operationsPerEdit; index++ {
		if index%batchSize == 0 {
			time.Sleep(time.Until(c.getTime(index + batchSize)))
		}
		keyIndex := uint32(math.Pow(emulatedRecordCount, float64(mixBits(uint64(index))>>11)/(1<<53)))
		events := []wire.JournalEvent{wire.EventRead, wire.EventOriginal, wire.EventCommit}
		if index%operationsPerEdit == 0 {
			keyIndex += 100 // No record gets more than about ten versions a second.
			c.replacedAt[lastEdits[keyIndex]/operationsPerEdit].Store(index)
			lastEdits[keyIndex] = index
			c.editedKeys[index/operationsPerEdit] = keyIndex
		} else {
			events = events[:1]
		}
		record := getEmulatedRecordID(keyIndex)
		for _, member := range c.clusterMap.GetGroup(c.clusterMap.GetPartition(record)) {
			s := &c.servers[member]
			s.mutex.Lock()
			for _, event := range events {
				s.entries = append(s.entries, emulatedEntry{index, keyIndex, event, uint8(record.GetRange())})
			}
			if dropCount := len(s.entries) - journal.Capacity; dropCount > 0 {
				s.entries = s.entries[dropCount:]
				s.firstOffset += uint64(dropCount)
			}
			s.mutex.Unlock()
		}
	}
}

// readPage fills page like journal.Journal.
func (c *emulatedCluster) readPage(s *emulatedServer, request *wire.Request, page *wire.JournalPage) {
	s.mutex.Lock()
	offset := max(request.Journal.Offset, s.firstOffset)
	entries := s.entries[offset-s.firstOffset:]
	s.mutex.Unlock()
	*page = wire.JournalPage{Start: wire.JournalCursor{JournalID: 1, Offset: offset}, Entries: page.Entries[:0]}
	clientIDs := make([]byte, 0, min(len(entries), wire.MaxJournalEntryCount)*emulatedClientIDBytes)
	for _, next := range entries {
		if page.HasMore = len(page.Entries) == wire.MaxJournalEntryCount; page.HasMore {
			break
		}
		if !request.Follow.Ranges.Contains(int(next.rangeIndex)) {
			page.SkippedCount++
			continue
		}
		entry := wire.JournalEntry{Event: next.event, Record: getEmulatedRecordID(next.keyIndex)}
		clientIDs = appendEmulatedClientID(clientIDs, mixBits(uint64(next.operationIndex)<<32))
		if next.event != wire.EventRead {
			entry.UnixNano = uint64(c.getTime(next.operationIndex).UnixNano())
			entry.Version = c.getVersion(next.operationIndex)
		}
		page.Entries = append(page.Entries, entry)
	}
	text := string(clientIDs)
	for index := range page.Entries {
		if entry := &page.Entries[index]; entry.Event != wire.EventCommit {
			entry.ClientID = text[index*emulatedClientIDBytes:][:emulatedClientIDBytes]
		}
	}
}

// emulatedNetwork is the Network of one archive.
type emulatedNetwork struct {
	*emulatedCluster
	name wire.ArchiveName
}

func (n emulatedNetwork) Map() *cluster.Map { return n.clusterMap }

func (n emulatedNetwork) Read(context.Context, wire.RecordID, register.ReadOptions) (register.ReadResult, error) {
	return register.ReadResult{}, register.ErrUnavailable
}

// Call has a round trip of 2 to 30 ms.
func (n emulatedNetwork) Call(_ context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	index, _ := n.clusterMap.FindServer(server.ID)
	time.Sleep(2*time.Millisecond + time.Duration(mixBits(uint64(index))%uint64(28*time.Millisecond)))
	s := &n.servers[index]
	reply := &wire.Reply{Kind: request.Kind, State: wire.StateActive}
	switch {
	case request.Kind == wire.KindFetch:
		editIndex := request.Versions[0].Counter / operationsPerEdit
		successor := n.replacedAt[editIndex].Load()
		if successor == 0 || time.Since(n.getTime(successor)) < replacedValueLifetime+s.archives.GetArchiveLag(clock.Now()) {
			reply.Value = n.values[editIndex%emulatedValueCount]
		}
		return reply, nil
	case request.Follow == nil || request.Follow.Ranges.IsEmpty():
		return s.archives.AnswerRequest(clock.Now(), n.name, request), nil
	}
	s.archives.AnswerRequest(clock.Now(), n.name, request)
	reply.Journal = n.pages.Get().(*wire.JournalPage)
	defer n.pages.Put(reply.Journal)
	n.readPage(s, request, reply.Journal)
	var decoded wire.Reply
	frame := wire.AppendReply(make([]byte, 0, 64*len(reply.Journal.Entries)), reply)
	return &decoded, wire.DecodeReply(frame[wire.HeaderBytes:], &decoded)
}
