package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/report"
	"pickett.example/maskstore/internal/harness/scenario"
)

// measureEtcd is the counterpart of `maskstore-harness run`: it starts a cluster in
// directory, applies the scenario's load with the same generator and checks the history.
func measureEtcd(ctx context.Context, s *scenario.Scenario, directory string, extraFlags []string) (_ *report.Report, err error) {
	var cluster etcdCluster
	defer func() { err = errors.Join(err, cluster.close()) }()
	if err := cluster.start(ctx, directory, extraFlags); err != nil {
		return nil, err
	}
	clients := make([]load.Client, s.CountClients())
	for index := range clients {
		client, err := cluster.connectClient(ctx, index)
		if err != nil {
			return nil, fmt.Errorf("connect client %d: %w", index, err)
		}
		defer client.client.Close()
		clients[index] = client
	}
	generator := load.NewGenerator(&s.Plan, load.Shard{}, clients)
	if err := generator.Preload(ctx); err != nil {
		return nil, err
	}
	generator.Run(ctx, time.Now(), cluster.listProcesses)
	if err := errors.Join(cluster.checkMembers(), generator.ReadBack(ctx)); err != nil {
		return nil, err
	}
	return report.Build(ctx, report.Input{Name: s.Name, Plan: &s.Plan, Recording: generator.GetRecording()}), nil
}
