package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
)

const nonceBytes = 12

var errMissingNonce = errors.New("ciphertext is shorter than a nonce")

// syntheticNonceAEAD is AES-GCM whose nonce is a keyed hash of random bytes and its input.
// A counter would repeat when keys are loaded from a disk, and random bytes alone when a memory image is restored.
type syntheticNonceAEAD struct {
	gcm      cipher.AEAD
	nonceKey [sha256.Size]byte
}

func newAEAD(key []byte) *syntheticNonceAEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return &syntheticNonceAEAD{gcm, sha256.Sum256(append([]byte("maskstore nonce key"), key...))}
}

// sealPlaintext appends the nonce, the ciphertext and the tag to output. associatedData must be empty or encode its own length.
func (a *syntheticNonceAEAD) sealPlaintext(output, plaintext, associatedData []byte) []byte {
	return a.sealSummarized(output, plaintext, plaintext, associatedData)
}

// sealSummarized is sealPlaintext, but hashes summary instead of plaintext. Two plaintexts must never have the same summary.
func (a *syntheticNonceAEAD) sealSummarized(output, plaintext, summary, associatedData []byte) []byte {
	var salt [nonceBytes]byte
	rand.Read(salt[:])
	hash := sha256.New()
	hash.Write(a.nonceKey[:])
	hash.Write(salt[:])
	hash.Write(associatedData)
	hash.Write(summary)
	var digest [sha256.Size]byte
	output = append(output, hash.Sum(digest[:0])[:nonceBytes]...) // The truncation rules out a length extension.
	return a.gcm.Seal(output, output[len(output)-nonceBytes:], plaintext, associatedData)
}

// openCiphertext is the inverse of sealPlaintext. It accepts any nonce.
func (a *syntheticNonceAEAD) openCiphertext(output, sealed, associatedData []byte) ([]byte, error) {
	if len(sealed) < nonceBytes {
		return nil, errMissingNonce
	}
	return a.gcm.Open(output, sealed[:nonceBytes], sealed[nonceBytes:], associatedData)
}
