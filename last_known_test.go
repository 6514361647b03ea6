package maskstore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func activateNewKey(t *testing.T, cluster *devcluster.Cluster) {
	runKeyCommand := func(arguments ...string) []byte {
		arguments = append(append([]string{"key"}, arguments...), "--config", cluster.AdminConfigPath())
		return must(exec.CommandContext(t.Context(), clustertest.BuildBinary(t, "maskstore"), arguments...).Output())
	}
	var added struct{ ID string }
	must(0, json.Unmarshal(runKeyCommand("add", "--json"), &added))
	runKeyCommand("activate", added.ID)
}

func TestGetLastKnown(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{PartitionCount: 16})
	client, links := openBehind(t, cluster, network.Options{})
	startedAt := time.Now().Truncate(time.Second)
	values := map[string][]byte{"small": []byte("penicillin"), "empty": {}, "large": make([]byte, 1<<20)}
	rand.Read(values["large"]) // It must not compress.
	for key, value := range values {
		must(client.Put(t.Context(), key, []byte("replaced")))
		must(client.Put(t.Context(), key, value))
	}
	values["edited"] = []byte("latex")
	must(client.PutIf(t.Context(), "edited", maskstore.Version{}, values["edited"]))
	must(client.Put(t.Context(), "deleted", []byte("deleted")))
	must(client.Delete(t.Context(), "deleted"))
	// waitForServers returns once every reachable server has committed the last writes.
	waitForServers := func(key string, serverCount int) maskstore.LastKnownRecord {
		for deadline := time.Now().Add(time.Minute); ; {
			record, err := client.GetLastKnown(t.Context(), key)
			if err == nil && record.ConfirmingServers >= serverCount && bytes.Equal(record.Value, values[key]) {
				return record
			}
			if time.Now().After(deadline) {
				t.Fatalf("GetLastKnown(%q) returned %.20q with %+v and %v", key, record.Value, record.Freshness, err)
			}
		}
	}
	if record := waitForServers("small", 5); !record.IsCurrent || record.WrittenAt.Before(startedAt) || record.Writer == "" {
		t.Errorf("a healthy cluster returned %+v, expected a current value with its writer and time", record)
	}
	cutServers := func(remainingCount int) {
		for index := remainingCount; index < len(cluster.Map().Servers); index++ {
			links.SetCondition(index, network.Condition{CutsRequests: true})
		}
	}

	cutServers(3)
	activateNewKey(t, cluster) // The client must learn this map from the three servers, and not wait for the silent ones.
	if _, err := client.GetLastKnown(t.Context(), "small"); err != nil {
		t.Errorf("GetLastKnown under an outdated map returned %v", err)
	}
	for key := range values {
		if record := waitForServers(key, 3); record.IsCurrent || record.ConfirmingServers != 3 || record.WrittenAt.Before(startedAt) {
			t.Errorf("three servers returned %q with %+v, expected three confirmations, no proof and a time", key, record.Freshness)
		}
	}
	for _, key := range []string{"deleted", "absent"} {
		checkError(t, getError(client.GetLastKnown(t.Context(), key)), maskstore.ErrUnavailable)
	}
	checkUnavailable := func(get func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		checkError(t, get(ctx), maskstore.ErrUnavailable)
	}
	checkUnavailable(func(ctx context.Context) error { return getError(client.Get(ctx, "small")) })
	cutServers(2)
	checkUnavailable(func(ctx context.Context) error { return getError(client.GetLastKnown(ctx, "small")) })
}
