package cluster

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	testKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testPublicKey = testKey.Public().(ed25519.PublicKey)
	foreignKey    = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
)

func newServers(prefix string, serverCount, siteCount int) []Server {
	servers := make([]Server, serverCount)
	for index := range servers {
		servers[index] = Server{ID: fmt.Sprint(prefix, "-", index), Site: fmt.Sprint("site-", index%siteCount), Address: fmt.Sprint("host:", index+1)}
	}
	return servers
}

func newSpec(epoch uint64) Map {
	return Map{ClusterID: "test", Epoch: epoch, Faults: 2, GroupSize: 9, PartitionCount: 256, RecordIDCheck: []byte{1}, Servers: newServers("server", 12, 12)}
}

func signMap(t testing.TB, spec Map) *Map {
	t.Helper()
	m, err := SignMap(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// signText signs arbitrary contents, to reach the decoder behind the signature check.
func signText(header string, contents []byte) []byte {
	message := append([]byte(header), contents...)
	return append(base64.StdEncoding.AppendEncode(message, ed25519.Sign(testKey, message)), '\n')
}

func getContents(header string, signed []byte) []byte {
	return signed[len(header) : len(signed)-signing.SignatureLineBytes]
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected it to contain %q", err, expectedText)
	}
}

func TestParseMapReturnsWhatWasSignedAndSharesIt(t *testing.T) {
	signed := signMap(t, newSpec(3))
	input := slices.Clone(signed.Signed())
	parsed, err := ParseMap(input, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	clear(input)
	if parsed.ID() != signed.ID() || parsed.ID().Epoch != 3 || !slices.Equal(parsed.Servers, signed.Servers) ||
		!bytes.Equal(parsed.Signed(), signed.Signed()) || parsed.Thresholds().WriteQuorum != 7 || parsed.GetPreviousGroup(0) != nil {
		t.Errorf("parsed map is %s, expected %s", parsed.Signed(), signed.Signed())
	}
	if again, err := ParseMap(signed.Signed(), testPublicKey); err != nil || again != parsed {
		t.Errorf("second ParseMap returned %p and %v, expected %p", again, err, parsed)
	}
	if _, err := ParseMap(signed.Signed(), foreignKey.Public().(ed25519.PublicKey)); !errors.Is(err, signing.ErrSignature) {
		t.Errorf("error for a cached map under another key is %v, expected ErrSignature", err)
	}
}

func TestParseMapRejectsEveryAlteration(t *testing.T) {
	signed := signMap(t, newSpec(1)).Signed()
	for offset := range signed {
		altered := slices.Clone(signed)
		altered[offset] ^= 1 << (offset % 8)
		for _, input := range [][]byte{altered, signed[:offset]} {
			if _, err := ParseMap(input, testPublicKey); err == nil {
				t.Fatalf("ParseMap accepted a map that was altered or truncated at offset %d", offset)
			}
		}
	}
}

func TestInvalidMapsAreRejected(t *testing.T) {
	for expectedText, change := range map[string]func(*Map){
		`"server-0" appears more than once`: func(m *Map) { m.Servers[1], m.Servers[2] = m.Servers[0], m.Servers[0] },
		`"SERVER-0" appears more than once`: func(m *Map) { m.Servers[1].ID = "SERVER-0" },
		"have the same address":             func(m *Map) { m.Servers[1].Address = "HOST:1" },
		"site count is 8":                   func(m *Map) { m.Servers = newServers("server", 30, 8) },
		"use one spelling":                  func(m *Map) { m.Servers[1].Site = "Site 0" },
		`id is "../x"`:                      func(m *Map) { m.Servers[0].ID = "../x" },
		`site is ""`:                        func(m *Map) { m.Servers[0].Site = "" },
		`address is "host"`:                 func(m *Map) { m.Servers[0].Address = "host" },
		`address is "host:65536"`:           func(m *Map) { m.Servers[0].Address = "host:65536" },
		"group size is 8":                   func(m *Map) { m.GroupSize = 8 },
		"partition count is 0":              func(m *Map) { m.PartitionCount = 0 },
		"previous servers: site count is 1": func(m *Map) { m.PreviousServers = m.Servers[:1] },
	} {
		spec := newSpec(1)
		change(&spec)
		_, err := SignMap(spec, testKey)
		expectError(t, err, expectedText)
		signed, err := mapFormat.Sign(spec, testKey)
		if err != nil {
			t.Fatal(err)
		}
		_, err = ParseMap(signed, testPublicKey)
		expectError(t, err, expectedText)
	}
}

func TestMapOfFormat1Loads(t *testing.T) {
	spec := newSpec(1)
	spec.Faults, spec.GroupSize = 1, 5 // a size that only an existing cluster can have
	m, err := ParseMap(signText("maskstore-map/1\n", getContents(mapFormat.Header, signMap(t, spec).Signed())), testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	if err := m.CheckSuccessor(signMap(t, m.NewSuccessor(m.Servers, nil))); err != nil || !m.IsActivated() {
		t.Errorf("CheckSuccessor returned %v and IsActivated %t, expected nil and true", err, m.IsActivated())
	}
}

func TestSecondActivationIsRefused(t *testing.T) {
	store, first, second := NewMemoryStore(signMap(t, newSpec(0))), newSpec(1), newSpec(2)
	first.ActivationID, second.ActivationID = "first", "second"
	if _, err := store.InstallMap(signMap(t, first).Signed()); err != nil {
		t.Fatal(err)
	}
	_, err := store.InstallMap(signMap(t, second).Signed())
	expectError(t, err, "activated twice")
}

func TestSiteKeyKeepsNumbersApart(t *testing.T) {
	if pki.GetSiteKey("St. Mary's") != pki.GetSiteKey("st marys") || pki.GetSiteKey("zone 1-11") == pki.GetSiteKey("zone 11-1") {
		t.Error("GetSiteKey must ignore punctuation, except between digits")
	}
}

func TestPartitionsAreContiguousRanges(t *testing.T) {
	for _, partitionCount := range []int{1, 3, 1000, DefaultPartitionCount} {
		m := &Map{PartitionCount: partitionCount}
		last := wire.RecordID(bytes.Repeat([]byte{0xff}, 16))
		for partition := uint32(partitionCount); partition > 0; partition-- {
			first := m.GetFirstRecordID(partition - 1)
			if m.GetPartition(first) != partition-1 || m.GetPartition(last) != partition-1 {
				t.Fatalf("records %s and %s are not both in partition %d of %d", first, last, partition-1, partitionCount)
			}
			binary.BigEndian.PutUint32(last[:], binary.BigEndian.Uint32(first[:])-1)
		}
	}
}

func FuzzParseMap(f *testing.F) {
	spec := newSpec(2)
	spec.PreviousServers = spec.Servers[:11]
	f.Add(getContents(mapFormat.Header, signMap(f, spec).Signed()))
	f.Add([]byte(`{"cluster_id":"x","epoch":1,"group_size":1,"partition_count":1,"servers":[{"id":"a","site":"b","address":"c:1"}]}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if _, err := ParseMap(contents, testPublicKey); err == nil {
			t.Fatal("ParseMap accepted an unsigned document")
		}
		m, err := ParseMap(signText(mapFormat.Header, contents), testPublicKey)
		if err != nil {
			return
		}
		partition, sites := uint32(m.PartitionCount-1), map[string]bool{}
		for _, index := range m.GetGroup(partition) {
			sites[pki.GetSiteKey(m.Servers[index].Site)] = true
		}
		if joining, leaving := m.GetChange(partition); len(sites) != m.GroupSize || len(joining) != len(leaving) {
			t.Fatalf("group has %d sites and replaces %v with %v, expected %d sites and equal counts", len(sites), leaving, joining, m.GroupSize)
		}
	})
}

func BenchmarkParseMap(b *testing.B) {
	for _, serverCount := range []int{9, 240, 1000} {
		b.Run(fmt.Sprint(serverCount), func(b *testing.B) {
			spec := newSpec(1)
			spec.Servers, spec.PartitionCount = newServers("server", serverCount, min(serverCount, 60)), DefaultPartitionCount
			signed := signMap(b, spec).Signed()
			b.ReportAllocs()
			for b.Loop() {
				for index := range parsedMaps {
					parsedMaps[index].Store(nil)
				}
				if _, err := ParseMap(signed, testPublicKey); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
