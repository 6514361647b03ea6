package agent

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// requestDirectoryNumber asks for the number of the directory with directoryID, unless watch has it. It does not block.
func (a *Agent) requestDirectoryNumber(server cluster.Server, watch *watch, directoryID uint64) {
	if watch.directoryNumber.DirectoryID == directoryID || watch.isNumberRequested {
		return
	}
	watch.isNumberRequested = true
	request := &wire.Request{Kind: wire.KindReportOpeningTerms, Map: a.env.Store().Map().ID(), ReportTerms: &wire.ReportTermsRequest{}}
	a.Send(server, request, func(reply *wire.Reply, err error) {
		watch.isNumberRequested = false
		// With a future epoch, a liar would outrank the directories that replace its own.
		if err != nil || reply.Terms.Directory.Epoch() > a.env.Store().Map().Epoch {
			return
		}
		watch.directoryNumber = reply.Terms.Directory
		a.exchanger.SaveEntry(server.ID, a.options.Positions.GetEntry(server.ID).RaiseNumber(watch.directoryNumber))
	})
}
