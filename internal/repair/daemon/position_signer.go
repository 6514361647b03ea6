package daemon

import (
	"fmt"

	"pickett.example/maskstore/internal/pki"
)

// positionSigner is a positions.Signer with the agent's certificate.
type positionSigner struct{ *Connection }

func (s positionSigner) Sign(statement []byte) (certificate, signature []byte) {
	return s.Credentials.SignStatement(statement)
}

func (s positionSigner) Verify(statement, certificate, signature []byte) error {
	signer, err := s.Credentials.VerifyStatement(statement, certificate, signature)
	if err == nil && (signer.Role != pki.RoleRepair || s.Store().IsRevoked(signer)) {
		return fmt.Errorf("the signer %s is revoked or no repair agent", signer.ID)
	}
	return err
}
