package fhirimport

import (
	"context"
	"errors"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// This file runs a source's commands under package commandlock. Among themselves, the source's state orders them.

// CommandFunc is a call of Import, Unbind or Undo on its argument.
type CommandFunc = func(*Cluster) (ImportResult, error)

// RunImport calls run, which imports source with options. It stops when a restore, an erasure or a revert begins.
func (c *Cluster) RunImport(ctx context.Context, source string, options ImportOptions, run CommandFunc) (ImportResult, error) {
	if options.IsDryRun || slices.Contains(slices.Collect(maps.Values(options.Resolutions)), merge.ConfirmIdentity) {
		return c.RunBindingCommand(ctx, source, options, run)
	}
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options.Options}
	guard, holder, err := commandlock.BeginImport(ctx, store)
	if err != nil {
		return ImportResult{}, err
	}
	result, err := run(&Cluster{guard.NewCluster()})
	if err != nil || holder == nil || holder.Source != source {
		return result, err
	}
	// This import has superseded the holder.
	if isUnfinished, err := hasUnfinishedBindingChange(ctx, store, source); isUnfinished || err != nil {
		return result, err
	}
	return result, commandlock.ReleaseHolder(ctx, store, *holder)
}

// RunBindingCommand calls run, which may change the bindings of source. It stays
// the holder of the lock until that change is finished, unless options.IsDryRun.
func (c *Cluster) RunBindingCommand(ctx context.Context, source string, options ImportOptions, run CommandFunc) (ImportResult, error) {
	if options.IsDryRun {
		return run(c)
	}
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options.Options}
	if err := c.checkSourceSite(ctx, store, source); err != nil {
		return ImportResult{}, err
	}
	lock, err := commandlock.AcquireInTurn(ctx, store, commandlock.Command{Kind: commandlock.KindBindings, Source: source})
	if err != nil {
		return ImportResult{}, err
	}
	result, runErr := run(&Cluster{lock.NewCluster()})
	isUnfinished, err := hasUnfinishedBindingChange(context.WithoutCancel(ctx), store, source)
	if err == nil && !isUnfinished {
		err = lock.Release(ctx)
	}
	return result, errors.Join(runErr, err)
}

// checkSourceSite keeps a host of another site from stopping the source's running command.
func (c *Cluster) checkSourceSite(ctx context.Context, store *bulk.StateStore, source string) error {
	sources, _, err := bulk.ReadState[registry](ctx, store, registryKey)
	if index := sources.findSource(source); index >= 0 && sources.Sources[index].Site != "" {
		return (&importRun{Cluster: c}).checkSite(sources.Sources[index])
	}
	return err
}

// hasUnfinishedBindingChange returns false for a damaged state, which only a restore can repair.
func hasUnfinishedBindingChange(ctx context.Context, store *bulk.StateStore, source string) (bool, error) {
	record, _, err := readStateRecord(ctx, store, formatSourceKey(source))
	state, _, _ := bulk.DecodeState[sourceState](record.Plaintext)
	_, interrupted := state.findUnfinishedBindingChange()
	return interrupted != nil, err
}
