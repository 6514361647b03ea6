package wire

import "testing"

func TestRoundTripOfEndorsements(t *testing.T) {
	endorsement := Endorsement{IsCurrent: true, Certificate: []byte("certificate"), Signature: []byte("signature")}
	checkRoundTrip(t, []Request{
		{Kind: KindEndorse, Endorse: &EndorseRequest{BootID: 7}},
		{Kind: KindAdmit, Admit: &AdmitRequest{Endorsements: []Endorsement{endorsement, endorsement}}},
	}, AppendRequest, DecodeRequest)
	checkRoundTrip(t, []Reply{
		{Kind: KindEndorse, Endorsement: &endorsement},
		{Kind: KindAdmit},
		{Kind: KindStatus, NeedsAdmission: true, Control: &ControlReply{BootID: 7}},
	}, AppendReply, DecodeReply)
}
