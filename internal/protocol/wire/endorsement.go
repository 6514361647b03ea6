package wire

import "slices"

// The limits of an AdmitRequest.
const (
	maxEndorsementCount = 64 // the largest group
	maxCertificateBytes = 1024
	maxSignatureBytes   = 64
)

// EndorseRequest asks a server to sign that it accepts the certificate of the sender, a repair agent.
type EndorseRequest struct {
	BootID uint64 // of the restarted server that will verify the endorsement
	// IsForMark lets a server without data sign too. Its endorsement permits only a MarkStaleDisk.
	IsForMark bool
}

// Endorsement is a server's signed answer to an EndorseRequest.
type Endorsement struct {
	// IsCurrent is false if the signer has restarted too, so that its revocation list may be that of an old disk.
	IsCurrent   bool
	Certificate []byte // the signer's, in DER
	Signature   []byte
}

// AdmitRequest proves to a restarted server that the sender was not revoked while that server was down.
type AdmitRequest struct {
	Endorsements []Endorsement // by members of one group
}

func (c *codec) codeEndorsement(e *Endorsement) {
	c.codeBool(&e.IsCurrent)
	c.codeBytes(&e.Certificate, maxCertificateBytes)
	c.codeBytes(&e.Signature, maxSignatureBytes)
	if c.isDecoding {
		e.Certificate = slices.Clone(e.Certificate)
		e.Signature = slices.Clone(e.Signature)
	}
}

func (c *codec) codeAdmitRequest(r *AdmitRequest) {
	codeLength(c, &r.Endorsements, 1+4+4, maxEndorsementCount)
	for index := range r.Endorsements {
		c.codeEndorsement(&r.Endorsements[index])
	}
}
