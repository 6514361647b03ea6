package envelope

import (
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// sealedSecretKey is not UTF-8, so no record has it as its key.
const sealedSecretKey = "\xffrecord ID secret"

// SealRecordIDSecret encrypts the record ID secret of other for the holders of k. keyID is as in SealVersion.
func (k *Keyring) SealRecordIDSecret(keyID []byte, other *Keyring) ([]byte, error) {
	_, sealed, err := k.SealVersion(keyID, k.GetRecordID(sealedSecretKey), wire.Version{}, Plaintext{Value: other.recordIDSecret[:]})
	return sealed, err
}

// OpenRecordIDSecret is the inverse of SealRecordIDSecret. The result has no value keys, so it only derives record IDs.
func (k *Keyring) OpenRecordIDSecret(sealed []byte) (*Keyring, error) {
	plaintext, err := k.Open(k.GetRecordID(sealedSecretKey), wire.Version{}, sealed)
	if err != nil {
		return nil, err
	}
	if len(plaintext.Value) != len(secret{}) {
		return nil, fmt.Errorf("%w: record ID secret has %d bytes, expected %d", ErrInvalid, len(plaintext.Value), len(secret{}))
	}
	other := &Keyring{recordIDSecret: secret(plaintext.Value)}
	return other, other.installValueKeys(&Secrets{})
}
