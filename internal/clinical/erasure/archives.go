package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/erasurelist"
)

// This file has the archives destroy values. An archive that has applied every finished erasure gets their digest,
// without which no client accepts its values of an erased key (journal/erasure-digest.md).

const (
	// archiveBatchSize is the number of records in one request to the archives, which each compact their files for it.
	archiveBatchSize = 256
	archiveTimeout   = 10 * time.Minute
)

// archiveUpdate is what the archives had applied before a command changed them.
type archiveUpdate struct {
	finished bulk.Erasures // at that time
	states   map[string]history.ErasureState
	err      error // of reading states
}

func (e *Eraser) beginArchiveUpdate(ctx context.Context, listed bulk.Erasures) archiveUpdate {
	update := archiveUpdate{finished: listed.Select(bulk.Erasure.IsFinished)}
	if e.readsArchives() {
		update.states, update.err = e.Archives().ReadErasureStates(ctx)
	}
	return update
}

// listOutdatedAgents returns the sorted IDs of the agents whose archives may have missed a finished erasure.
func (e *Eraser) listOutdatedAgents(update archiveUpdate) (agentIDs []string) {
	if len(update.states) == 0 || update.finished.IsEmpty() {
		return nil
	}
	digest := update.finished.ComputeDigest(e.Keyring.GetRecordID)
	for agentID, state := range update.states {
		if state.Digest != digest {
			agentIDs = append(agentIDs, agentID)
		}
	}
	slices.Sort(agentIDs)
	return agentIDs
}

// finishArchiveUpdate gives the archives the digest of next. They have applied every erasure of next that
// has finished since the start of update. An outdated archive stays so if log lacks the tombstones of an earlier one.
func (e *Eraser) finishArchiveUpdate(ctx context.Context, log erasureLog, update archiveUpdate, next bulk.Erasures) error {
	if update.err != nil || len(update.states) == 0 {
		return update.err
	}
	states := maps.Clone(update.states)
	if outdatedIDs := e.listOutdatedAgents(update); len(outdatedIDs) > 0 {
		isOutdated := func(agentID string) bool { return slices.Contains(outdatedIDs, agentID) }
		if len(log.listUnloggedTargets(update.finished)) > 0 {
			maps.DeleteFunc(states, func(agentID string, _ history.ErasureState) bool { return isOutdated(agentID) })
		} else if err := e.applyEarlierErasures(ctx, log, update.finished, e.Archives().SelectAgents(isOutdated)); err != nil {
			return err
		}
	}
	return e.Archives().SetErasureDigest(ctx, states, next.ComputeDigest(e.Keyring.GetRecordID))
}

// listUnloggedTargets returns the flags of the erasures for which l has no tombstone. Only a tombstone separates
// erased data from new data, and any client can have added a target to the cluster's list.
func (l *erasureLog) listUnloggedTargets(erasures bulk.Erasures) (flags []string) {
	return formatTargets(l.selectUnlogged(erasures))
}

func (l *erasureLog) selectUnlogged(erasures bulk.Erasures) bulk.Erasures {
	unlogged := erasures.Merge(bulk.Erasures{})
	for key := range l.Tombstones {
		delete(unlogged.Keys, key)
		delete(unlogged.Patients, erasurelist.ParseChartID(key))
	}
	return unlogged
}

// formatTargets returns the sorted flags of an erase command.
func formatTargets(erasures bulk.Erasures) (flags []string) {
	for key := range erasures.Keys {
		flags = append(flags, fmt.Sprintf("--key %q", key))
	}
	for patientID := range erasures.Patients {
		flags = append(flags, fmt.Sprintf("--patient %q", patientID))
	}
	slices.Sort(flags)
	return flags
}

// applyEarlierErasures changes only the archives of outdated, and no record.
func (e *Eraser) applyEarlierErasures(ctx context.Context, log erasureLog, finished bulk.Erasures, outdated history.Client) error {
	found := newFoundKeys(finished)
	if err := e.scanArchives(ctx, outdated, found, true); err != nil {
		return err
	}
	log.Tombstones = maps.Clone(log.Tombstones)
	for key := range found.erasedKeys {
		if _, isLogged := log.Tombstones[key]; !isLogged { // No version of that key had taken effect before the erasure.
			log.Tombstones[key] = wire.Version{}
		}
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(log.Tombstones)), maps.Keys(found.stateKeys))
	erasures, err := e.listArchivedErasures(ctx, log, slices.AppendSeq(keys, maps.Keys(log.FormerLists)), bulk.Erasures{})
	if err == nil {
		_, err = eraseArchivedValues(ctx, outdated, erasures)
	}
	return err
}

// listArchivedErasures ends the erased versions of each key at its tombstone, at a departure, or else at its current version.
// Only the keys of requested, and import's own records with them, lose their later versions too.
func (e *Eraser) listArchivedErasures(
	ctx context.Context, log erasureLog, keys []string, requested bulk.Erasures,
) (erasures []history.Erasure, err error) {
	isRequested := func(key string) bool {
		return requested.HasKey(key) || len(requested.Patients) > 0 && bulk.IsStateKey(key)
	}
	var mutex sync.Mutex
	addErasure := func(key string, below wire.Version, keepsLaterVersions bool) {
		mutex.Lock()
		defer mutex.Unlock()
		erasure := history.Erasure{Record: e.Keyring.GetRecordID(key), Below: below, KeepsLaterVersions: keepsLaterVersions}
		if _, hasTombstone := log.Tombstones[key]; !hasTombstone {
			erasure.Generation = log.FormerGenerations[key]
		}
		erasures = append(erasures, erasure)
	}
	var unloggedKeys []string
	for _, key := range keys {
		if tombstone, isLogged := log.Tombstones[key]; isLogged {
			addErasure(key, tombstone, !isRequested(key))
		} else if first, isFormer := log.FormerLists[key]; isFormer {
			addErasure(key, first, true)
		} else {
			unloggedKeys = append(unloggedKeys, key)
		}
	}
	err = e.visitRecords(ctx, unloggedKeys, func(_ context.Context, key string, current records.Record) error {
		addErasure(key, current.Version, !isRequested(key))
		return nil
	})
	return erasures, err
}

func eraseArchivedValues(ctx context.Context, archives history.Client, erasures []history.Erasure) (archiveCount int, err error) {
	// Each file of an archive then belongs to one batch, and is rewritten once.
	slices.SortFunc(erasures, func(a, b history.Erasure) int { return bytes.Compare(a.Record[:], b.Record[:]) })
	for batch := range slices.Chunk(erasures, archiveBatchSize) {
		if err == nil {
			batchCtx, cancel := context.WithTimeout(ctx, archiveTimeout)
			archiveCount, err = archives.Erase(batchCtx, batch)
			cancel()
		}
	}
	return archiveCount, err
}

// CheckArchives returns an error unless every listed agent says that it has no archive, or one that has applied all finished erasures.
func (e *Eraser) CheckArchives(ctx context.Context) error {
	log, err := e.loadLog()
	if err != nil {
		return err
	}
	listed, err := e.newStore().ReadErasures(ctx)
	if listed = listed.Merge(log.Erasures); err != nil || listed.IsEmpty() {
		return err
	}
	if len(log.PendingKeys) > 0 && listed.SelectUnfinished().IsEmpty() {
		return errors.New(`the archives may keep erased values that a recovery or a restore has returned; run "maskstore erase repeat"`)
	}
	update := e.beginArchiveUpdate(ctx, listed)
	if update.err != nil {
		return fmt.Errorf("an archive may keep erased values: %w", update.err)
	}
	outdatedIDs := e.listOutdatedAgents(update)
	if len(outdatedIDs) == 0 {
		return nil
	}
	remedy := `run "maskstore erase repeat"`
	if flags := log.listUnloggedTargets(update.finished); len(flags) > 0 {
		remedy = fmt.Sprintf("%s lacks the tombstones of %s, so restore that file or erase these again", e.LogPath, strings.Join(flags, " "))
	}
	return fmt.Errorf("the archives of %s may keep erased values; %s", strings.Join(outdatedIDs, ", "), remedy)
}

// CheckAgentsAreListed returns an error if the administrator has issued a repair agent that no erasure can reach.
func CheckAgentsAreListed(admin config.Client) error {
	if admin.Admin == nil {
		return ErrNeedsAdministrator
	}
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	certificates, err := issuer.ListCurrent()
	for _, certificate := range certificates {
		isListed := slices.ContainsFunc(admin.RepairAgents, func(agent cluster.Server) bool { return agent.ID == certificate.ID })
		if certificate.Role == pki.RoleRepair && !isListed && time.Now().Before(certificate.NotAfter) {
			return fmt.Errorf(`the repair agent %s may have an archive, but repair_agents in admin.toml lacks it; `+
				`add it there, or run "maskstore cert revoke %[1]s"`, certificate.ID)
		}
	}
	return err
}
