package pki

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
)

// NewFileCipher returns AES-256-GCM with random nonces, under a key that derives from the current
// private key. Each purpose and each certificate has an independent key.
func (c *Credentials) NewFileCipher(purpose string) cipher.AEAD {
	pair := c.current.Load()
	return deriveCipher(pair.certificate.PrivateKey.(ed25519.PrivateKey), []byte(pair.identity.Serial), purpose)
}

// NewKeyCipher is like NewFileCipher, but its key outlasts a renewal of the certificate.
func (c *Credentials) NewKeyCipher(purpose string) cipher.AEAD {
	return deriveCipher(c.current.Load().certificate.PrivateKey.(ed25519.PrivateKey), nil, purpose)
}

func deriveCipher(privateKey ed25519.PrivateKey, salt []byte, purpose string) cipher.AEAD {
	key, err := hkdf.Key(sha256.New, privateKey.Seed(), salt, purpose, 32)
	if err != nil {
		panic(err)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err)
	}
	return aead
}
