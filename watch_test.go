package maskstore_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

func startWatch(t *testing.T, client *maskstore.Client, key string, after maskstore.Version) func() (maskstore.Record, error, bool) {
	next, stop := iter.Pull2(client.Watch(t.Context(), key, after))
	t.Cleanup(stop)
	return next
}

func testWatchYieldsTheLatestState(t *testing.T, config maskstore.Config) {
	client, key := openClient(t, config), t.Name()
	next := startWatch(t, client, key, maskstore.Version{})
	absent, err, _ := next()
	checkError(t, err, maskstore.ErrNotFound)

	// A creation and a deletion between two reads leave another absence.
	must(client.Put(t.Context(), key, []byte("skipped")))
	deletion := must(client.Delete(t.Context(), key))
	if record, err, _ := next(); !errors.Is(err, maskstore.ErrNotFound) || record.Version != deletion {
		t.Errorf("Watch yielded %v and %v, expected the deletion %v", record.Version, err, deletion)
	}
	creation := must(client.PutIf(t.Context(), key, deletion, []byte("value")))
	for _, after := range []maskstore.Version{absent.Version, must(maskstore.ParseVersion(deletion.String()))} {
		if record, err, _ := startWatch(t, client, key, after)(); err != nil || record.Version != creation || string(record.Value) != "value" {
			t.Errorf("Watch after %v yielded %+v and %v, expected the version %v", after, record, err, creation)
		}
	}
}

func testWatchEndsAfterAPermanentError(t *testing.T, config maskstore.Config) {
	client, key := openClient(t, config), t.Name()
	checkOnlyResult := func(key string, after maskstore.Version, expected error) {
		t.Helper()
		next := startWatch(t, client, key, after)
		_, err, _ := next()
		checkError(t, err, expected)
		if _, err, hasResult := next(); hasResult {
			t.Errorf("Watch yielded %v after %v, expected its end", err, expected)
		}
	}
	current := must(client.Put(t.Context(), key, []byte("value")))
	checkOnlyResult(key, maskstore.Version{Counter: current.Counter + 1}, maskstore.ErrVersionLost)
	checkOnlyResult("", current, maskstore.ErrInvalidKey)
	must(0, client.Close())
	checkOnlyResult(key, current, maskstore.ErrUnavailable)
}

func TestWatchReportsAnOutageAndItsEnd(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{PartitionCount: 64})
	client := openClient(t, must(maskstore.LoadConfig(cluster.ClientConfigPath())))
	version := must(client.Put(t.Context(), "Patient/7/Patient", []byte("{}")))
	for _, server := range cluster.Servers {
		must(0, server.Kill())
	}
	next := startWatch(t, client, "Patient/7/Patient", version)
	_, err, _ := next()
	checkError(t, err, maskstore.ErrUnavailable)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	checkError(t, getError(client.ListChart(ctx, "7")), maskstore.ErrUnavailable)

	must(0, cluster.Start(t.Context()))
	if record, err, _ := next(); err != nil || record.Version != version || string(record.Value) != "{}" {
		t.Errorf("after the outage Watch yielded %+v and %v, expected the unchanged record", record, err)
	}
}

// countingDialer counts the bytes that its connections receive.
type countingDialer struct{ receivedBytes atomic.Int64 }

type countingConnection struct {
	net.Conn
	dialer *countingDialer
}

func (d *countingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	return countingConnection{connection, d}, err
}

// resetAfterLastReply sets receivedBytes to 0 once it has grown by less than one segment in a second.
func (d *countingDialer) resetAfterLastReply() {
	const segmentBytes = 1500
	for d.receivedBytes.Swap(0) >= segmentBytes {
		time.Sleep(time.Second)
	}
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.dialer.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func testUnchangedValueIsNotTransferred(t *testing.T, config maskstore.Config) {
	dialer := new(countingDialer)
	config.Dialer = dialer.DialContext
	client := openClient(t, config)
	must(0, client.WaitUntilConnected(t.Context()))
	const key, valueBytes = "Patient/unchanged/Observation", 400_000
	version := must(client.Put(t.Context(), key, make([]byte, valueBytes)))
	expected := fmt.Sprint(must(client.ListChart(t.Context(), "unchanged")))

	dialer.resetAfterLastReply() // The listing may have asked a second server for the value, and does not wait for that copy.
	if actual := fmt.Sprint(must(client.ListChart(t.Context(), "unchanged"))); actual != expected {
		t.Errorf("the second listing is %s, expected %s", actual, expected)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	for record, err := range client.Watch(ctx, key, must(maskstore.ParseVersion(version.String()))) {
		t.Errorf("an idle Watch yielded %v and %v", record.Version, err)
	}
	if receivedBytes := dialer.receivedBytes.Load(); receivedBytes >= valueBytes {
		t.Errorf("the client received %d bytes, expected less than one value", receivedBytes)
	}
}
