package simulation

import (
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore/internal/protocol/wire"
)

// checker-1. The step "write" seals two attempts and has an unknown outcome. "first" and "last" read one of them.
func TestOnlyARecoveryExplainsAnEarlierAttemptOfAWrite(t *testing.T) {
	first, last := wire.Version{Counter: 1}, wire.Version{Counter: 2}
	for steps, expected := range map[string]porcupine.CheckResult{
		"write last":                  porcupine.Ok,
		"write recover first":         porcupine.Ok,
		"write recover first recover": porcupine.Ok,
		"write first":                 porcupine.Illegal,
		"write first recover":         porcupine.Illegal,
		"recover write first":         porcupine.Illegal,
		"write recover first last":    porcupine.Illegal,
	} {
		r := new(record)
		r.ballots.tables = map[wire.TableDigest][]byte{} // The record uses ballots.
		for step := range strings.FieldsSeq(steps) {
			switch step {
			case "write":
				entry := r.beginAccess(kindWrite)
				entry.version, entry.attempts = last, []wire.Version{first, last}
				r.writes = []write{{first, []byte("first")}, {last, []byte("last")}}
			case "recover":
				trackRecoverableAttempts([]*record{r})()
			default:
				version := map[string]wire.Version{"first": first, "last": last}[step]
				r.endAccess(r.beginAccess(kindRead), version)
				r.markEffective(version)
			}
		}
		r.selectRecoveredAttempts()
		if actual := r.checkHistory(); actual != expected {
			t.Errorf("%s: result is %s, expected %s", steps, actual, expected)
		}
	}
}
