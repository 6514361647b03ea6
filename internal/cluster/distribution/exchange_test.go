package distribution

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func signMap(t *testing.T, epoch uint64) *cluster.Map {
	t.Helper()
	clusterMap, err := cluster.SignMap(cluster.Map{
		ClusterID: "test", Epoch: epoch, GroupSize: 1, PartitionCount: 1, RecordIDCheck: []byte{1},
		Servers: []cluster.Server{{ID: "s1", Site: "north", Address: "s1.invalid:1"}},
	}, testKey)
	requireNoError(t, err)
	return clusterMap
}

func TestInvalidListDoesNotDiscardAValidMap(t *testing.T) {
	mapPath, directory := filepath.Join(t.TempDir(), "cluster.map"), t.TempDir()
	requireNoError(t, os.WriteFile(mapPath, signMap(t, 1).Signed(), 0o600))
	openStore := func() *cluster.Store {
		store, err := cluster.OpenStore(mapPath, directory, testKey.Public().(ed25519.PublicKey))
		requireNoError(t, err)
		return store
	}
	store := openStore()
	_, err := InstallUpdatesInMemory(store, &wire.ControlReply{SignedMap: signMap(t, 2).Signed(), SignedRevocations: []byte("forged")})
	if !errors.Is(err, ErrInvalidUpdate) || store.Revocations() != nil {
		t.Errorf("error is %v and the list %v, expected ErrInvalidUpdate and no list", err, store.Revocations())
	}
	requireNoError(t, store.Save())
	if epoch := openStore().Map().Epoch; epoch != 2 {
		t.Errorf("the epoch is %d after a restart, expected 2", epoch)
	}
}

func TestMapRequestTransfersNoList(t *testing.T) {
	behind, ahead := cluster.NewMemoryStore(signMap(t, 1)), cluster.NewMemoryStore(signMap(t, 2))
	list, err := ahead.PublishRevocations([]string{"a"}, nil, testKey)
	requireNoError(t, err)
	for transfersList, newRequest := range map[bool]func(*cluster.Store, *wire.Reply) (*wire.Request, bool){
		true: NewRequest, false: NewMapRequest,
	} {
		download, _ := newRequest(behind, nil)
		if reply := NewReply(download, ahead.Map(), list); reply.SignedMap == nil || (reply.SignedRevocations != nil) != transfersList {
			t.Errorf("the reply is %+v, expected the map, and the list: %t", reply, transfersList)
		}
		upload, hasUpdates := newRequest(ahead, &wire.Reply{Map: behind.Map().ID(), Control: &wire.ControlReply{}})
		if !hasUpdates || upload.Control.SignedMap == nil || (upload.Control.SignedRevocations != nil) != transfersList {
			t.Errorf("the request is %+v, expected the map, and the list: %t", upload.Control, transfersList)
		}
	}
}
