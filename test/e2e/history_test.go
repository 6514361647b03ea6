package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/inventory"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/server"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/slowtest"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// journalLiar replaces a third of its journal with invented versions, falsifies every sender and time, and forges every fetched value.
type journalLiar struct{ transportserver.Responder }

func (l journalLiar) Respond(reply *wire.Reply) {
	forged := *reply
	if reply.Kind == wire.KindFetch && len(reply.Value) > 0 {
		forged.Value = []byte("forged")
	}
	if reply.Journal != nil {
		for index := range reply.Journal.Entries {
			entry := &reply.Journal.Entries[index]
			entry.ClientID = "framed"
			entry.UnixNano = 1
			if entry.Version.Digest[0]%3 == 0 { // The liars agree.
				entry.Version.Digest = sha256.Sum256([]byte("forged"))
			}
		}
	}
	l.Responder.Respond(&forged)
}

func startJournalLiar(t *testing.T, process *devcluster.Process) {
	wrapHandler := func(next transportserver.Handler) transportserver.Handler {
		return func(client transportserver.Responder, request *wire.Request) {
			if request.Journal != nil || (request.Kind == wire.KindFetch && strings.HasPrefix(client.Identity().ID, "repair")) {
				client = journalLiar{client}
			}
			next(client, request)
		}
	}
	restartInTestProcess(t, process, server.Options{WrapHandler: wrapHandler})
}

// restartInTestProcess runs the server of process with options until the test ends.
func restartInTestProcess(t testing.TB, process *devcluster.Process, options server.Options) {
	requireNoError(t, process.Stop())
	configuration, err := config.LoadServer(process.ConfigPath)
	requireNoError(t, err)
	var running errgroup.Group
	running.Go(func() error { return server.Run(t.Context(), configuration, options) })
	t.Cleanup(func() { requireNoError(t, running.Wait()) })
	waitUntilMonitorStatus(t, process, "/readyz", http.StatusOK)
}

type historyFixture struct {
	*testing.T
	cluster *devcluster.Cluster
	client  *maskstore.Client
}

// startHistoryCluster returns once the archives cover the present.
func startHistoryCluster(t *testing.T, serverCount int) historyFixture {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{ServerCount: serverCount, GroupSize: 10, RepairAgentCount: 2, ArchiveCount: 2})
	for _, process := range cluster.Servers[:2] {
		startJournalLiar(t, process)
	}
	f := historyFixture{T: t, cluster: cluster}
	f.client = f.openClient()
	f.waitUntilCovered()
	return f
}

func (f historyFixture) openClient() *maskstore.Client {
	configuration, err := maskstore.LoadConfig(f.cluster.ClientConfigPath())
	requireNoError(f, err)
	client, err := maskstore.Open(f.Context(), configuration)
	requireNoError(f, err)
	f.Cleanup(func() { client.Close() })
	return client
}

func (f historyFixture) waitUntilCovered() {
	calledAt := time.Now()
	waitUntil(f.T, "the archives cover the present", func() bool {
		found, _ := f.client.History(f.Context(), maskstore.HistoryRequest{Key: "unused"})
		return !found.Since.IsZero() && !slices.ContainsFunc(found.Gaps, func(gap maskstore.Interval) bool { return gap.To.After(calledAt) })
	})
}

// readWholeHistory follows Next, in small pages.
func (f historyFixture) readWholeHistory(key string) (whole maskstore.History) {
	for request := (maskstore.HistoryRequest{Key: key, Limit: 150}); ; {
		found, err := f.client.History(f.Context(), request)
		if !errors.Is(err, maskstore.ErrIncomplete) {
			requireNoError(f, err)
		}
		whole.Entries = append(whole.Entries, found.Entries...)
		whole.Gaps = found.Gaps
		if request.Before = found.Next; found.Next.IsZero() {
			return whole
		}
	}
}

func TestHistoryThroughEveryInterface(t *testing.T) {
	f := startHistoryCluster(t, 10)
	cli := commandLine{t, f.cluster.ClientConfigPath()}
	first, err := f.client.Write(t.Context(), maskstore.WriteRequest{Key: "list", Change: maskstore.SetValue([]byte("[]")), Actor: "nurse 1"})
	requireNoError(t, err)
	requireGatewayStatus(t, f.cluster, http.StatusNoContent, http.MethodPatch, "list", `[{"op":"add","path":"/-","value":"latex"}]`,
		"Content-Type", "application/json-patch+json", "Maskstore-Actor", "doctor 2")
	cli.requireExit(0, "delete", "list", "--actor", "clerk 3")
	cli.requireExit(2, "delete", "list", "--actor", "two\nlines")
	requireGatewayStatus(t, f.cluster, http.StatusBadRequest, http.MethodPut, "list", "x", "Maskstore-Actor", strings.Repeat("x", 121))

	found, err := f.client.History(t.Context(), maskstore.HistoryRequest{Key: "list"})
	requireNoError(t, err)
	var rows []string
	for _, entry := range found.Entries {
		isRecent := time.Since(entry.Time).Abs() < 10*time.Minute
		rows = append(rows, fmt.Sprint(entry.Effect, " ", entry.Content, " ", entry.Writer, " ", entry.IsWriterVerified, isRecent, entry.Authors))
	}
	if expected := []string{
		"applied deletion client true true [{client clerk 3}]",
		"applied value gateway true true [{gateway default:doctor 2}]",
		"applied value client true true [{client nurse 1}]",
	}; !slices.Equal(rows, expected) {
		t.Fatalf("the history is %q, expected %q", rows, expected)
	}

	patched := found.Entries[1].Version.String()
	requireSubstrings(t, cli.requireExit(0, "history", "list").stdout, patched, `gateway for "default:doctor 2"`, "deletion")
	if value := cli.requireExit(0, "get", "list", "--version", patched).stdout; value != `["latex"]` {
		t.Errorf("get --version printed %q", value)
	}
	cli.requireExit(3, "get", "list", "--version", found.Entries[0].Version.String())
	cli.requireExit(1, "get", "other", "--version", patched)

	token, err := f.cluster.ReadGatewayToken()
	requireNoError(t, err)
	for query, expected := range map[string]string{
		"?limit=1&before=" + found.Entries[0].Version.String(): `200 {"complete":true,`,
		"?version=" + first.String():                           "200 []",
		"?version=9-9-0000000000000009":                        `410 {"status":410,"code":"version_not_kept"`,
		"?limit=0":                                             "400 ",
		"?limit=1&version=" + patched:                          "400 ",
	} {
		status, body := sendRequest(t, http.MethodGet, f.cluster.GatewayURL()+"/v1/history/list"+query, token, "")
		if !strings.HasPrefix(fmt.Sprint(status, " ", body), expected) {
			t.Errorf("%s got %d %s, expected %s", query, status, body, expected)
		}
		if strings.Contains(query, "before") {
			requireSubstrings(t, body, `"versions":[{"version":"`+patched, `"next":"`+patched)
		}
	}

	// Each archive alone has everything, also after a restart. Without both, only the history fails.
	requireNoError(t, errors.Join(f.cluster.RepairAgents[0].Stop(), f.cluster.RepairAgents[1].Kill()))
	cli.requireExit(4, "history", "list")
	cli.putValue("list", "written while no archive runs")
	requireNoError(t, f.cluster.RepairAgents[0].Start())
	waitUntil(t, "the restarted archive has the whole history", func() bool {
		found, err := f.client.History(t.Context(), maskstore.HistoryRequest{Key: "list"})
		return err == nil && len(found.Entries) == 4 && found.Entries[0].IsWriterVerified && found.Entries[3].ValueBytes == len("[]")
	})

	// The journals of four members may have had the only correct reports of a write.
	for _, process := range f.cluster.Servers[2:6] {
		requireNoError(t, process.Kill())
	}
	for _, process := range f.cluster.Servers[2:6] {
		requireNoError(t, process.Start())
	}
	requireNoError(t, f.cluster.WaitUntilActive(t.Context(), f.cluster.Servers[2:6]...))
	requireSubstrings(t, cli.requireExit(6, "history", "list").stdout, patched, "Gap: entries from ")
}

func TestConcurrentPatchesKeepTheirAuthors(t *testing.T) {
	const patchCount = 200
	f := startHistoryCluster(t, 10)
	_, err := f.client.Put(t.Context(), "list", []byte("[]"))
	requireNoError(t, err)
	clients := []*maskstore.Client{f.client, f.openClient(), f.openClient(), f.openClient()}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var patches errgroup.Group
	for index := range patchCount {
		patches.Go(func() error {
			actor := fmt.Sprint("doctor-", index)
			change := maskstore.ApplyPatch(fmt.Appendf(nil, `[{"op":"add","path":"/-","value":%q}]`, actor))
			_, err := clients[index%len(clients)].Write(ctx, maskstore.WriteRequest{Key: "list", Change: change, Actor: actor})
			return err
		})
	}
	requireNoError(t, patches.Wait())

	var actors, expected []string
	entries := f.readWholeHistory("list").Entries
	for _, entry := range slices.Backward(entries) {
		for _, author := range entry.Authors {
			if entry.Effect == maskstore.EffectApplied && author.Actor != "" {
				actors = append(actors, author.Actor)
			}
		}
	}
	record, err := f.client.Get(t.Context(), "list")
	requireNoError(t, errors.Join(err, json.Unmarshal(record.Value, &expected)))
	if !slices.Equal(actors, expected) || len(actors) != patchCount {
		t.Errorf("the %d versions have the authors %q, expected those of the list, %q", len(entries), actors, expected)
	}
}

// sentWrite is the record of one Put, whose value is also its actor.
type sentWrite struct {
	version              maskstore.Version // zero unless the write was acknowledged
	calledAt, returnedAt time.Time
}

func TestHistoryHasEveryAcknowledgedWriteOrNamesTheGap(t *testing.T) {
	f := startHistoryCluster(t, 11)
	keys := []string{"a", "b", "c"}
	var sent sync.Map // by value
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writerIndex := range 6 {
		client := f.openClient()
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				key := keys[writerIndex%len(keys)]
				value := fmt.Sprint(key, " ", writerIndex, " ", count)
				request := maskstore.WriteRequest{Key: key, Change: maskstore.SetValue([]byte(value)), Actor: value}
				write := sentWrite{calledAt: time.Now()}
				write.version, _ = client.Write(t.Context(), request)
				write.returnedAt = time.Now()
				sent.Store(value, write)
				time.Sleep(40 * time.Millisecond)
			}
		})
	}
	f.injectFaults()
	stopWriters()
	writers.Wait()
	f.waitUntilCovered()

	for _, key := range keys {
		found := f.readWholeHistory(key)
		listed := map[maskstore.Version]maskstore.HistoryEntry{}
		for _, entry := range found.Entries {
			listed[entry.Version] = entry
			if forged := sha256.Sum256([]byte("forged")); entry.Writer == "framed" || [8]byte(entry.Version.Digest[:]) == [8]byte(forged[:]) {
				t.Errorf("the history has the forged entry %+v", entry)
			}
			if entry.Effect == maskstore.EffectReplaced && entry.Content != maskstore.ContentMissing {
				t.Errorf("the history says that no server has kept %+v, but an archive has fetched it", entry)
			}
			for _, author := range entry.Authors {
				if _, wasSent := sent.Load(author.Actor); !wasSent {
					t.Errorf("the history has %+v, which no client has written", entry)
				}
			}
		}
		f.checkAcknowledgedWrites(key, &sent, listed, found.Gaps)
	}
}

// injectFaults kills servers and an archive, and removes a server from the cluster.
func (f historyFixture) injectFaults() {
	servers := f.cluster.Servers
	for _, process := range []*devcluster.Process{servers[2], f.cluster.RepairAgents[0], servers[3]} {
		time.Sleep(time.Second)
		requireNoError(f, errors.Join(process.Kill(), process.Start()))
		waitUntilMonitorStatus(f.T, process, "/readyz", http.StatusOK)
	}
	var text bytes.Buffer
	inventoryPath := filepath.Join(f.TempDir(), "inventory.csv")
	requireNoError(f, inventory.Write(&text, f.cluster.Map().Servers[:len(servers)-1]))
	requireNoError(f, os.WriteFile(inventoryPath, text.Bytes(), 0o600))
	commandLine{f.T, f.cluster.AdminConfigPath()}.requireExit(0, "cluster", "apply", "--inventory", inventoryPath)
	time.Sleep(time.Second)
}

func (f historyFixture) checkAcknowledgedWrites(key string, sent *sync.Map, listed map[maskstore.Version]maskstore.HistoryEntry, gaps []maskstore.Interval) {
	var checkedCount, valueCount int
	for value, stored := range sent.Range {
		write := stored.(sentWrite)
		isInGap := slices.ContainsFunc(gaps, func(gap maskstore.Interval) bool {
			return write.calledAt.Before(gap.To) && write.returnedAt.After(gap.From)
		})
		if !strings.HasPrefix(value.(string), key) || write.version.IsZero() || isInGap {
			continue
		}
		checkedCount++
		entry, isListed := listed[write.version]
		if !isListed || entry.Writer != "client" || !entry.IsWriterVerified {
			f.Errorf("the write of %q has version %v and is outside the gaps %v, but the history has %+v", value, write.version, gaps, entry)
		}
		if entry.Content == maskstore.ContentValue {
			valueCount++
			if entry.Authors[0].Actor != value {
				f.Errorf("the write of %q has the authors %v", value, entry.Authors)
			}
		}
	}
	f.Logf("%s: %d writes are outside the %d gaps, and %d of them have their value", key, checkedCount, len(gaps), valueCount)
	if valueCount == 0 {
		f.Errorf("no write of %s has its value in the history", key)
	}
}
