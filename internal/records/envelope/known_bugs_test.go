package envelope

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

// 0.6 listed-16. The attacker adds random text until the size is at the edge of a padding unit.
func TestCompressedSizeDoesNotConfirmAGuess(t *testing.T) {
	knownbug.ExpectFailure(t, "listed-16", "the size confirms the guess", func(t *testing.T) {
		const secret, wrongGuess = "chronic viral hepatitis C, genotype 1", "seasonal allergic rhinitis, to pollen"
		filler := make([]byte, 200)
		_, _ = rand.NewChaCha8([32]byte{}).Read(filler) // It never fails.
		for fillerBytes := range filler {
			measureSize := func(guess string) int {
				const format = `{"condition":%q,"padding":"%2000s","note":"%x%s"}`
				return len(compressValue(fmt.Appendf(nil, format, secret, "", filler[:fillerBytes], guess)))
			}
			if rightBytes, wrongBytes := measureSize(secret), measureSize(wrongGuess); rightBytes != wrongBytes {
				t.Fatalf("the size confirms the guess: %d bytes with the right one, and %d with another", rightBytes, wrongBytes)
			}
		}
	})
}
