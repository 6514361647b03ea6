package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"pickett.example/maskstore/internal/harness/network"
)

// editOptions describe a burst in which every client adds one entry to one list.
type editOptions struct {
	entryBytes    int
	hasLocalPeers bool // the members' links to each other have no delay
}

const (
	editClientCount = 200
	editKey         = "list"
	// editTimeout is far above maskstore's default, so that etcd's time is measured and not cut off.
	editTimeout = 5 * time.Minute
)

var medianPattern = regexp.MustCompile(`([0-9.]+) median-s`)

// compareEdits alternates bursts of Patch, with two lying servers, and of etcd's compare-and-swap.
func (c *comparison) compareEdits(ctx context.Context, options editOptions, output io.Writer) error {
	c.benchmarkEnvironment = os.Environ()
	if err := c.setEtcdEnvironment(); err != nil {
		return err
	}
	seconds := map[string][]float64{}
	for round := 1; round <= c.roundCount; round++ {
		for _, system := range []string{maskstoreSystem, etcdSystem} {
			measure := c.measureEtcdEdits
			if system == maskstoreSystem {
				measure = c.measurePatches
			}
			duration, err := measure(ctx, options)
			if err != nil {
				return fmt.Errorf("round %d of %s: %w", round, system, err)
			}
			fmt.Fprintf(output, "%d-edits-%s: %.2f s\n", round, system, duration.Seconds())
			seconds[system] = append(seconds[system], duration.Seconds())
		}
	}
	getMedian := func(system string) float64 { return slices.Sorted(slices.Values(seconds[system]))[c.roundCount/2] }
	_, err := fmt.Fprintf(output, "edits, seconds: maskstore %.2f; etcd %.2f; ratio %.2f\n",
		getMedian(maskstoreSystem), getMedian(etcdSystem), getMedian(etcdSystem)/getMedian(maskstoreSystem))
	return err
}

// measurePatches runs one burst of the project's own benchmark, which checks every entry.
func (c *comparison) measurePatches(ctx context.Context, options editOptions) (time.Duration, error) {
	pattern := fmt.Sprintf("ConcurrentPatches/^%d$/forge/^%dB$", editClientCount, options.entryBytes)
	command := exec.CommandContext(ctx, "go", "-C", c.repository, "test", "./internal/harness/runner",
		"-run=^$", "-bench="+pattern, "-benchtime=1x")
	command.Env = c.benchmarkEnvironment
	text, err := command.CombinedOutput()
	match := medianPattern.FindSubmatch(text)
	if err != nil || match == nil {
		return 0, errors.Join(err, fmt.Errorf("benchmark %s gave no result:\n%s", pattern, text))
	}
	return time.ParseDuration(string(match[1]) + "s")
}

func (c *comparison) measureEtcdEdits(ctx context.Context, options editOptions) (_ time.Duration, err error) {
	directory, err := os.MkdirTemp(c.dataDirectory, "maskstore-comparison-")
	if err != nil {
		return 0, err
	}
	cluster := etcdCluster{hasDelayedPeers: !options.hasLocalPeers}
	defer func() { err = errors.Join(err, cluster.close(), os.RemoveAll(directory)) }()
	if err := cluster.start(ctx, directory, c.etcdFlags); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	links := newLinks(cluster.listAddresses(clientPortOffset))
	clients := make([]*clientv3.Client, editClientCount)
	for index := range clients {
		client, err := cluster.connectClient(ctx, index, withLinks(links, index))
		if err != nil {
			return 0, err
		}
		defer client.client.Close()
		clients[index] = client.client
	}
	// This also completes every handshake before the burst.
	_, err = runOnEach(clients, func(_ int, client *clientv3.Client) error {
		_, err := client.Put(ctx, editKey, `{"entries":[]}`)
		return err
	})
	if err != nil {
		return 0, err
	}
	duration, err := runOnEach(clients, func(index int, client *clientv3.Client) error {
		start := `{"id":` + strconv.Itoa(index) + `,"text":"`
		return appendEntry(ctx, client, start+strings.Repeat("x", options.entryBytes-len(start)-len(`"}`))+`"}`)
	})
	return duration, errors.Join(err, checkEntries(ctx, clients[0], len(clients)), cluster.checkMembers())
}

func withLinks(links *network.Network, client int) grpc.DialOption {
	dial := links.NewDialer(client)
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return dial(ctx, "tcp", address) })
}

func runOnEach(clients []*clientv3.Client, call func(index int, client *clientv3.Client) error) (time.Duration, error) {
	var calls errgroup.Group
	startedAt := time.Now()
	for index, client := range clients {
		calls.Go(func() error { return call(index, client) })
	}
	err := calls.Wait()
	return time.Since(startedAt), err
}

// appendEntry is the shortest loop that etcd allows: a failed transaction returns the current value, so an attempt is one request.
func appendEntry(ctx context.Context, client *clientv3.Client, entry string) error {
	response, err := client.Get(ctx, editKey)
	if err != nil {
		return err
	}
	for current := response.Kvs[0]; ; {
		list := strings.TrimSuffix(string(current.Value), "]}")
		if !strings.HasSuffix(list, "[") {
			list += ","
		}
		result, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(editKey), "=", current.ModRevision)).
			Then(clientv3.OpPut(editKey, list+entry+"]}")).Else(clientv3.OpGet(editKey)).Commit()
		if err != nil || result.Succeeded {
			return err
		}
		current = result.Responses[0].GetResponseRange().Kvs[0]
	}
}

func checkEntries(ctx context.Context, client *clientv3.Client, expectedCount int) error {
	response, err := client.Get(ctx, editKey)
	if err != nil {
		return err
	}
	var list struct{ Entries []struct{ ID int } }
	if err := json.Unmarshal(response.Kvs[0].Value, &list); err != nil {
		return err
	}
	ids := map[int]bool{}
	for _, entry := range list.Entries {
		ids[entry.ID] = true
	}
	if len(list.Entries) != expectedCount || len(ids) != expectedCount {
		return fmt.Errorf("the list has %d entries with %d IDs, expected %d", len(list.Entries), len(ids), expectedCount)
	}
	return nil
}
