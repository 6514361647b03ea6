package revocation

import (
	"crypto/ed25519"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
)

var (
	testKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testPublicKey = testKey.Public().(ed25519.PublicKey)
)

func signRevocations(t testing.TB, spec List) *List {
	t.Helper()
	revocations, err := SignList(spec, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return revocations
}

func TestIsRevoked(t *testing.T) {
	issued := pki.Identity{NotBefore: time.Unix(1e9, 0)}
	revocations := signRevocations(t, List{
		Version: 1, Serials: []string{"c", "a"}, Sites: []Site{{Site: "North", IssuedBefore: issued.IssuedAt()}},
	})
	for _, test := range []struct {
		serial, site string
		issueDelay   time.Duration
		expected     bool
	}{
		{"a", "", time.Hour, true},
		{"b", "", 0, false},
		{"b", "South", 0, false},
		{"b", "North", 0, true},
		{"b", "north", -time.Hour, true},
		{"b", "North", time.Second, false},
	} {
		identity := pki.Identity{Serial: test.serial, Site: test.site, NotBefore: issued.NotBefore.Add(test.issueDelay)}
		if actual := revocations.IsRevoked(identity); actual != test.expected {
			t.Errorf("IsRevoked(%+v) is %t", test, actual)
		}
	}
	var empty *List
	if empty.IsRevoked(issued) || empty.GetVersion() != 0 || empty.Signed() != nil {
		t.Error("a nil list is not empty")
	}
}

func TestIDAndKeyEntriesCoverUnknownCertificates(t *testing.T) {
	ward := pki.Identity{ID: "ward", NotBefore: time.Unix(1e9, 0)}
	later := ward.NotBefore.Add(time.Second)
	revocations := signRevocations(t, List{Version: 1, Serials: []string{NewIDEntry(ward.ID, ward.IssuedAt()), NewKeyEntry(pki.KeyHash{1})}})
	for identity, expected := range map[pki.Identity]bool{
		ward: true, {ID: "ward", NotBefore: later}: false, {ID: "other"}: false, {ID: "other", NotBefore: later, KeyHash: pki.KeyHash{1}}: true,
	} {
		if actual := revocations.IsRevoked(identity); actual != expected {
			t.Errorf("IsRevoked(%+v) is %t", identity, actual)
		}
	}
}

func FuzzParseRevocations(f *testing.F) {
	spec := List{Version: 2, Serials: []string{"b", "a"}, Sites: []Site{{Site: "north", IssuedBefore: time.Unix(1e9, 0)}}}
	seed := signRevocations(f, spec).Signed()
	f.Add(seed[len(listFormat.Header) : len(seed)-signing.SignatureLineBytes])
	f.Add([]byte(`{"version":1,"serials":["z","y","x"]}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if _, err := ParseList(contents, testPublicKey); err == nil {
			t.Fatal("ParseList accepted an unsigned document")
		}
		signed, _ := listFormat.AppendSignature(append([]byte(listFormat.Header), contents...), testKey) // nil if it is too large
		revocations, err := ParseList(signed, testPublicKey)
		if err != nil {
			return
		}
		for _, serial := range revocations.Serials {
			if !revocations.IsRevoked(pki.Identity{Serial: serial}) {
				t.Fatalf("listed serial %q is not revoked", serial)
			}
		}
	})
}
