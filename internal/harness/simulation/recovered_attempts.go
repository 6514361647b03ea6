package simulation

import (
	"maps"
	"slices"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is the one exception to the rule that only a blind write's last attempt may take effect.

// trackRecoverableAttempts is called when a recovery begins, and its result when that recovery ends.
// A recovery can restore only an attempt that was sealed before its end, and had no effect before its start.
func trackRecoverableAttempts(records []*record) (finish func()) {
	earlierEffects := map[*record]map[wire.Version]bool{}
	for _, r := range records {
		earlierEffects[r] = maps.Clone(r.ballots.effectiveETags)
	}
	return func() {
		for _, r := range records {
			for _, a := range r.history {
				for _, version := range a.attempts {
					if !earlierEffects[r][requesttable.TruncateETag(version)] {
						a.recoverableAttempts = append(a.recoverableAttempts, version)
					}
				}
			}
		}
	}
}

// selectRecoveredAttempts gives an unfinished blind write the version of an earlier attempt, if a recovery
// may have restored that one and no other attempt has taken effect. The call has then still taken effect once.
func (r *record) selectRecoveredAttempts() {
	for _, a := range r.history {
		effects := slices.DeleteFunc(slices.Clone(a.attempts), func(version wire.Version) bool { return !r.hasTakenEffect(version) })
		if a.endedAt == 0 && len(effects) == 1 && slices.Contains(a.recoverableAttempts, effects[0]) {
			a.version = effects[0]
		}
	}
}
