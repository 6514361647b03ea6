package byzantine

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestSelectiveBehaviorsMistreatOneReadInTen(t *testing.T) {
	for behavior, isMistreated := range map[Behavior]func(*fixture) bool{
		DropReads:         func(f *fixture) bool { return f.reply == nil },
		DropValues:        func(f *fixture) bool { return f.reply.ValueVersion.IsZero() },
		DelayBelowTimeout: func(f *fixture) bool { return f.delay > 0 },
	} {
		f, count := newFixture(t, behavior, newKeyring(), 0), 0
		f.store(testKey, 1)
		for range 1000 {
			if f.read(pki.RoleClient); isMistreated(f) {
				count++
			}
		}
		if count < 70 || count > 130 {
			t.Errorf("%s mistreated %d of 1000 reads, expected about 100", behavior, count)
		}
	}
}

func TestDelayedRepliesAreCorrect(t *testing.T) {
	for behavior, expected := range map[Behavior][2]time.Duration{
		DelayBelowHedge: {belowHedgeDelay, belowHedgeDelay},
		DelayGradually:  {maxGradualDelay / 2, maxGradualDelay / 2},
		DelayValues:     {0, valueDelay},
	} {
		f := newFixture(t, behavior, newKeyring(), 0)
		f.now = gradualDelayPeriod / 2
		genuine := f.store(testKey, 1)
		storeDelay := f.delay
		if reply := f.read(pki.RoleClient); reply.ValueVersion != genuine || [2]time.Duration{storeDelay, f.delay} != expected {
			t.Errorf("%s delayed a Store by %v and a Read by %v, expected %v and the genuine value", behavior, storeDelay, f.delay, expected)
		}
	}
}

func TestFloodsBeginWithTheCorrectReply(t *testing.T) {
	for behavior, expectedID := range map[Behavior]uint64{FloodDuplicates: 0, FloodUnsolicited: unusedIDBit} {
		f := newFixture(t, behavior, newKeyring(), 0)
		genuine := f.store(testKey, 1)
		last := f.read(pki.RoleClient)
		if first := f.replies[0]; len(f.replies) != 1+floodCount || first.ID != 0 || first.ValueVersion != genuine || last.ID != expectedID {
			t.Errorf("%s sent %d replies, from %+v to %+v", behavior, len(f.replies), first, last)
		}
	}
}

func TestFloodedPagesNeverEnd(t *testing.T) {
	f := newFixture(t, FloodPages, newKeyring(), 0)
	cursor := f.read(pki.RoleClient).Versions[0].GetPredecessor()
	for range 100 {
		reply := f.call(pki.RoleClient, wire.Request{Kind: wire.KindRead, Cursor: cursor})
		if !reply.IsTruncated || reply.Versions[wire.PageSize-1] != cursor || reply.Versions[0].Counter != forgedCounter {
			t.Fatalf("reply is %+v, expected a truncated page directly below %v", reply, cursor)
		}
		cursor = reply.Versions[0].GetPredecessor()
	}
}

func TestFollowUpsNameInventedVersions(t *testing.T) {
	for behavior, expectedCount := range map[Behavior]int{FalseFollowUps: wire.MaxFollowUpCount, FloodFollowUps: floodCount} {
		f := newFixture(t, behavior, newKeyring(), 0)
		last := f.call(pki.RoleClient, wire.Request{Kind: wire.KindRead, ID: 7, Window: time.Millisecond})
		if len(f.replies) != 1+expectedCount || last.Kind != wire.KindFollowUp || last.ID != 7 || len(last.Versions) != 1 || last.Committed.IsZero() == (behavior == FalseFollowUps) {
			t.Errorf("%s sent %d replies, ending with %+v; expected %d follow-ups", behavior, len(f.replies), last, expectedCount)
		}
	}
}

func TestInflatedSizeComesWithoutTheValue(t *testing.T) {
	f := newFixture(t, InflateSize, newKeyring(), 0)
	f.store(testKey, 1)
	if reply := f.read(pki.RoleClient); reply.ValueBytes != wire.MaxStoredBytes || !reply.ValueVersion.IsZero() {
		t.Errorf("reply is %+v, expected the largest size and no value", reply)
	}
}

func TestLargeValueMatchesItsDigest(t *testing.T) {
	reply := newFixture(t, LargeValues, newKeyring(), 0).read(pki.RoleClient)
	if len(reply.Value) != wire.MaxValueBytes || sha256.Sum256(reply.Value) != reply.Versions[0].Digest {
		t.Errorf("the value has %d bytes, expected %d that match version %v", len(reply.Value), wire.MaxValueBytes, reply.Versions[0])
	}
}

func TestFloodMapsClaimsAndSuppliesAnotherMapEachTime(t *testing.T) {
	f := newFixture(t, FloodMaps, newKeyring(), 0)
	first, second := f.read(pki.RoleClient), f.read(pki.RoleClient)
	if first.Status != wire.StatusWrongMap || first.Map.Epoch <= f.replica.Map().Epoch || second.Map.Epoch <= first.Map.Epoch {
		t.Errorf("replies are %+v and %+v, expected rising epochs", first, second)
	}
	request := wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{}}
	if bytes.Equal(f.call(pki.RoleClient, request).Control.SignedMap, f.call(pki.RoleClient, request).Control.SignedMap) {
		t.Error("two exchanges supplied the same map, expected different invalid ones")
	}
}

func TestForgeToClientsIsCorrectToOtherRoles(t *testing.T) {
	f := newFixture(t, ForgeToClients, newKeyring(), 0)
	genuine := f.store(testKey, 1)
	for _, role := range []pki.Role{pki.RoleClient, pki.RoleRepair, pki.RoleAdmin} {
		if reply := f.read(role); (reply.ValueVersion == genuine) == (role == pki.RoleClient) {
			t.Errorf("role %v got version %v, and the genuine one is %v", role, reply.ValueVersion, genuine)
		}
	}
}

// writeCounter closes its connection after a number of writes.
type writeCounter struct {
	net.Conn
	remainingCount int
}

func (c *writeCounter) Write(data []byte) (int, error) {
	if c.remainingCount--; c.remainingCount == 0 {
		c.Close()
	}
	return c.Conn.Write(data)
}

func TestTLSClientAnswersFloodedKeyUpdates(t *testing.T) {
	source := httptest.NewTLSServer(nil) // It supplies a certificate.
	source.Close()
	base := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return source.TLS, nil }}
	clientEnd, serverEnd := net.Pipe()
	go floodKeyUpdates(t.Context(), serverEnd, base, time.Tick(keyUpdateInterval)) //nolint:errcheck // It ends with the pipe.
	// The handshake takes two writes, and each further one answers a KeyUpdate.
	counter := &writeCounter{Conn: clientEnd, remainingCount: 12}
	if _, err := tls.Client(counter, &tls.Config{InsecureSkipVerify: true}).Read(make([]byte, 1)); counter.remainingCount > 0 {
		t.Fatalf("the client failed with %v before its last %d writes, expected it to accept 10 KeyUpdates", err, counter.remainingCount)
	}
}
