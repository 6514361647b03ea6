package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/harness/distributed"
)

func newBarrierCommand() *cobra.Command {
	var (
		peerCount int
		timeout   time.Duration
	)
	command := &cobra.Command{
		Use:   "barrier HOST:PORT",
		Short: "Wait until every machine has run this command, and print the same Unix time on all",
		Args:  cobra.ExactArgs(1),
	}
	waitForBarrier := func(ctx context.Context, address string) (time.Time, error) {
		if peerCount == 0 {
			return distributed.JoinBarrier(ctx, address)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return time.Time{}, err
		}
		return distributed.ServeBarrier(ctx, listener, peerCount)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		now, err := waitForBarrier(ctx, arguments[0])
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), now.Unix())
		}
		return err
	}
	command.Flags().IntVar(&peerCount, "peers", 0, "on one machine only: listen, and wait for this many others")
	command.Flags().DurationVar(&timeout, "timeout", 20*time.Minute, "how long to wait")
	return command
}
