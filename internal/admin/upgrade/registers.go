package upgrade

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/remote"
)

// DefaultMinRegisterAge is how long after the activation a repetition of an earlier request is still recognized.
const DefaultMinRegisterAge = 24 * time.Hour

// DeleteRegisters is ActivateBallots for the map that deletes the auxiliary registers.
// It refuses unless ballots were activated at or before activatedBy.
func DeleteRegisters(env remote.Environment, signingKey ed25519.PrivateKey, activatedBy time.Time) (isNew bool, err error) {
	return publishOnce(env, signingKey, func(next *cluster.Map) error {
		switch {
		case !next.UsesBallots():
			return errors.New(`the upgrade is unfinished; run "maskstore cluster finish-upgrade" first`)
		case !next.HasFrozenLogs():
			return errPublished
		case next.BallotTime.After(activatedBy):
			return fmt.Errorf("the upgrade was finished at %s, so a client may still repeat an earlier request; wait %v more",
				next.BallotTime.Format(time.RFC3339), next.BallotTime.Sub(activatedBy).Round(time.Second))
		}
		next.RegisterDeletionEpoch = next.Epoch
		return nil
	})
}
