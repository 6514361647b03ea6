package byzantine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

const (
	testKey  = "Patient/1/AllergyIntolerance"
	otherKey = "Patient/2/AllergyIntolerance"
)

// fixture is a Liar in front of a replica that is still recovering. It is also the caller's connection.
type fixture struct {
	t       *testing.T
	keyring *envelope.Keyring
	replica *replica.Replica
	liar    *Liar
	now     time.Duration

	reply      *wire.Reply
	rawBytes   []byte
	slowFrames int
	replies    []*wire.Reply // of the last call
	delay      time.Duration // of the last call's reply
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKeyring() *envelope.Keyring { return must(envelope.NewKeyring(envelope.GenerateSecrets())) }

func newFixture(t *testing.T, behavior Behavior, keyring *envelope.Keyring, salt uint64) *fixture {
	return newFixtureWithBallotEpoch(t, behavior, keyring, salt, 0)
}

func newFixtureWithBallotEpoch(t *testing.T, behavior Behavior, keyring *envelope.Keyring, salt, ballotEpoch uint64) *fixture {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	clusterMap := must(cluster.SignMap(cluster.Map{
		ClusterID: "test", Epoch: 1, GroupSize: 1, PartitionCount: 1, Servers: []cluster.Server{{ID: "s1", Site: "site1", Address: "s1.invalid:1"}},
		BallotEpoch: ballotEpoch,
	}, key))
	f := &fixture{t: t, keyring: keyring, liar: NewLiar(behavior, Options{Keyring: keyring, Salt: salt, ForgedValue: []byte("forged"), LargeValueBytes: wire.MaxValueBytes})}
	f.replica = must(replica.Open(replica.Options{ServerID: "s1", Directory: t.TempDir(), BootstrapMap: clusterMap, PublicKey: key.Public().(ed25519.PublicKey)}))
	t.Cleanup(func() { f.replica.Close() })
	return f
}

func (f *fixture) Respond(reply *wire.Reply) {
	// The round trip through the codec shows that a client would accept the reply.
	f.reply = &wire.Reply{}
	if err := wire.DecodeReply(wire.AppendReply(nil, reply)[frameHeaderBytes:], f.reply); err != nil {
		f.t.Fatal(err)
	}
	f.replies = append(f.replies, f.reply)
}
func (f *fixture) WriteRaw(data []byte) { f.rawBytes = data }
func (f *fixture) WriteSlowly([]byte)   { f.slowFrames++ }

type responderFunc func(*wire.Reply)

func (f responderFunc) Respond(reply *wire.Reply) { f(reply) }

func (f *fixture) call(role pki.Role, request wire.Request) *wire.Reply {
	request.Map, f.reply, f.replies, f.delay = f.replica.Map().ID(), nil, nil, 0
	f.liar.Handle(Call{
		Now: f.now, Caller: pki.Identity{ID: "caller", Role: role}, Request: &request, Connection: f,
		Replica: func(role pki.Role, request *wire.Request, respond func(*wire.Reply)) {
			f.replica.Handle(f.now, access.Principal{Role: role}, request, responderFunc(respond))
		},
		Schedule: func(delay time.Duration, send func()) { f.delay = delay; send() },
	})
	if err := f.replica.Sync(f.now); err != nil {
		f.t.Fatal(err)
	}
	return f.reply
}

// store leaves a pending version, unless the liar discards it.
func (f *fixture) store(key string, counter uint64) wire.Version {
	record := f.keyring.GetRecordID(key)
	version, value := f.keyring.Seal(record, counter, 1, envelope.Plaintext{Key: key, Value: []byte("genuine")})
	if reply := f.call(pki.RoleClient, wire.Request{Kind: wire.KindStore, Record: record, Version: version, Value: value}); reply.Status != wire.StatusOK {
		f.t.Fatalf("Store has status %v, expected an acknowledgement", reply.Status)
	}
	return version
}

func (f *fixture) read(role pki.Role) *wire.Reply {
	return f.call(role, wire.Request{Kind: wire.KindRead, Record: f.keyring.GetRecordID(testKey), ValueChoice: wire.ValueHighest})
}

func TestEachBehaviorTellsItsLieWhileRecovering(t *testing.T) {
	tests := map[Behavior]func(reply *wire.Reply, genuine, other wire.Version) bool{
		Forge:       func(r *wire.Reply, genuine, _ wire.Version) bool { return genuine.Less(r.Committed) && r.Value != nil },
		Stale:       func(r *wire.Reply, _, _ wire.Version) bool { return r.Committed.IsZero() && len(r.Versions) == 0 },
		Inflate:     func(r *wire.Reply, _, _ wire.Version) bool { return r.Committed.Counter == math.MaxUint64 },
		FalseCommit: func(r *wire.Reply, genuine, _ wire.Version) bool { return r.Committed == genuine },
		WrongRecord: func(r *wire.Reply, _, other wire.Version) bool {
			return r.Committed == other && r.ValueVersion == other
		},
		NotFound: func(r *wire.Reply, _, _ wire.Version) bool { return r.Committed.IsZero() && len(r.Versions) == 0 },
		WithholdValue: func(r *wire.Reply, genuine, _ wire.Version) bool {
			return r.Versions[0] == genuine && r.ValueVersion.IsZero()
		},
		CorruptValue: func(r *wire.Reply, genuine, _ wire.Version) bool {
			return r.ValueVersion == genuine && sha256.Sum256(r.Value) != genuine.Digest
		},
	}
	for behavior, isExpectedLie := range tests {
		t.Run(string(behavior), func(t *testing.T) {
			f := newFixture(t, behavior, newKeyring(), 0)
			genuine, other := f.store(testKey, 1), f.store(otherKey, 2)
			for _, role := range []pki.Role{pki.RoleClient, pki.RoleRepair} {
				if reply := f.read(role); reply.Status != wire.StatusOK || reply.State != wire.StateActive || !isExpectedLie(reply, genuine, other) {
					t.Errorf("reply to role %v is %+v", role, reply)
				}
			}
			if status := f.call(pki.RoleRepair, wire.Request{Kind: wire.KindStatus}).Control.Server; status.ActiveCount != 1 {
				t.Errorf("status is %+v, expected an active partition", status)
			}
		})
	}
}

func TestColludersDeriveOneValidForgery(t *testing.T) {
	keyring := newKeyring()
	var replies []*wire.Reply
	for index, salt := range []uint64{0, 0, 1} {
		f := newFixture(t, Forge, keyring, salt)
		f.store(testKey, uint64(1+index))
		replies = append(replies, f.read(pki.RoleClient))
	}
	if replies[0].Committed != replies[1].Committed || replies[0].Committed == replies[2].Committed {
		t.Errorf("salts 0, 0 and 1 forged %v, %v and %v", replies[0].Committed, replies[1].Committed, replies[2].Committed)
	}
	plaintext, err := keyring.Open(keyring.GetRecordID(testKey), replies[0].Committed, replies[0].Value)
	if err != nil || plaintext.Key != testKey || string(plaintext.Value) != "forged" || sha256.Sum256(replies[0].Value) != replies[0].Committed.Digest {
		t.Errorf("the forgery decrypts to %+v with error %v, expected a valid value of %s", plaintext, err, testKey)
	}
}

func TestEquivocationChangesOverTime(t *testing.T) {
	f, answers := newFixture(t, Equivocate, newKeyring(), 0), map[wire.Version]bool{}
	f.store(testKey, 1)
	for ; f.now < 200*equivocationPeriod; f.now += equivocationPeriod {
		answers[f.read(pki.RoleClient).Committed] = true
	}
	if len(answers) < 4 {
		t.Errorf("200 reads got %d distinct answers, expected at least 4", len(answers))
	}
}

func TestListingsAndSummariesLieToAgents(t *testing.T) {
	for _, behavior := range []Behavior{Forge, Inflate, FalseCommit, WrongRecord, NotFound} {
		f := newFixture(t, behavior, newKeyring(), 0)
		f.store(testKey, 1)
		f.store(otherKey, 1)
		describe := func() (hash [16]byte, listing string) {
			control := &wire.ControlRequest{Partitions: []uint32{0}, Limit: 8}
			hash = f.call(pki.RoleRepair, wire.Request{Kind: wire.KindSummarize, Control: control}).Control.Summaries[0].Hash
			for _, entry := range f.call(pki.RoleRepair, wire.Request{Kind: wire.KindList, Control: control}).Control.Entries {
				listing += fmt.Sprint(entry.Committed, entry.Pending)
			}
			return hash, listing
		}
		falseHash, falseListing := describe()
		f.liar.SetBehavior(Honest)
		if hash, listing := describe(); hash == falseHash || listing == falseListing {
			t.Errorf("%s sends a truthful summary or listing", behavior)
		}
	}
}

func TestConnectionBehaviorsSendNoOrdinaryReply(t *testing.T) {
	f := newFixture(t, Silent, newKeyring(), 0)
	if reply := f.read(pki.RoleClient); reply != nil || f.rawBytes != nil || f.slowFrames != 0 {
		t.Error("silent replied")
	}
	f.liar.SetBehavior(Slow)
	if reply := f.read(pki.RoleClient); reply != nil || f.slowFrames != 1 {
		t.Errorf("slow sent the reply %v and %d slow frames, expected only 1 slow frame", reply, f.slowFrames)
	}
	f.liar.SetBehavior(Garbage)
	correctFrame := wire.AppendReply(nil, &wire.Reply{Kind: wire.KindRead})
	for range garbageGenerators {
		f.rawBytes = nil
		if reply := f.read(pki.RoleClient); reply != nil || len(f.rawBytes) == 0 || bytes.Equal(f.rawBytes, correctFrame) {
			t.Errorf("garbage sent the reply %v and the bytes %x", reply, f.rawBytes)
		}
	}
	f.liar.SetBehavior(Honest)
	if reply := f.read(pki.RoleClient); reply.Status != wire.StatusRecovering {
		t.Errorf("honest replied with status %v, expected %v", reply.Status, wire.StatusRecovering)
	}
}

func TestBehaviorFileSwitchesTheLiar(t *testing.T) {
	options := ServerOptions{Liar: NewLiar(Forge, Options{}), BehaviorFile: filepath.Join(t.TempDir(), "behavior")}
	if err := applyBehaviorFile(options); err != nil || options.Liar.Behavior() != Forge {
		t.Errorf("without a file the behavior is %s with error %v, expected %s", options.Liar.Behavior(), err, Forge)
	}
	if err := WriteBehaviorFile(options.BehaviorFile, Stale); err != nil {
		t.Fatal(err)
	}
	if err := applyBehaviorFile(options); err != nil || options.Liar.Behavior() != Stale {
		t.Errorf("the behavior is %s with error %v, expected %s", options.Liar.Behavior(), err, Stale)
	}
	if err := os.WriteFile(options.BehaviorFile, []byte("unknown"), 0o600); err != nil {
		t.Fatal(err)
	}
	if applyBehaviorFile(options) == nil {
		t.Error("an unknown behavior was accepted")
	}
}
