package provision_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// editRecords requires that each of 200 records has the value of the previous round, and replaces it.
func (c liveCluster) editRecords(client *maskstore.Client, round int) {
	c.Helper()
	var edits errgroup.Group
	edits.SetLimit(8)
	for index := range 200 {
		edits.Go(func() error {
			key, value := fmt.Sprint("record-", index), fmt.Append(nil, round)
			if round == 0 {
				_, err := client.Put(c.Context(), key, value)
				return err
			}
			record, err := client.Get(c.Context(), key)
			if err != nil {
				return err
			}
			if string(record.Value) != fmt.Sprint(round-1) {
				return fmt.Errorf("value of %s is %q, expected %d", key, record.Value, round-1)
			}
			_, err = client.PutIf(c.Context(), key, record.Version, value)
			return err
		})
	}
	c.check(edits.Wait())
}

func TestClusterThatGainsFiveRegionsSurvivesTheLossOfOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := liveCluster{t, clustertest.Start(t, devcluster.Options{ServerCount: 20, GroupSize: 10, PartitionCount: 16}), t.TempDir()}
	client, round := c.openClient(c.ClientConfigPath()), 0
	c.editRecords(client, round)

	servers := slices.Clone(c.Map().Servers)
	for index := range servers {
		servers[index].Region = fmt.Sprint("r", index/4)
	}
	var output strings.Builder
	apply := c.newCommand(t.Context(), "cluster", "apply", "--inventory", c.writeInventory(servers))
	apply.Stdout, apply.Stderr = &output, &output
	applied := make(chan error, 1)
	go func() { applied <- apply.Run() }()
	_, store := c.openAdminStore()
	for epoch := store.Map().Epoch; len(applied) == 0; {
		c.waitUntil("the next epoch", func() bool { return len(applied) > 0 || (store.Reload() == nil && store.Map().Epoch > epoch) })
		epoch = store.Map().Epoch
		round++
		c.editRecords(client, round)
	}
	if err := <-applied; err != nil {
		t.Fatalf("cluster apply returned %v:\n%s", err, &output)
	}
	c.expectText(c.runCommand(0, "cluster", "inventory"), servers[19].Address+",r4,\n")
	c.expectText(c.runCommand(0, "status"), "region r0  4        2                none        none        none")

	c.killProcesses(c.Servers[:4]...)
	c.editRecords(client, round+1)
	c.expectText(c.runCommand(1, "status"), "region r1  4        2                100.0%      none        none")
}
