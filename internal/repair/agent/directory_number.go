package agent

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

// This file gets the numbers by which a server's directories state their order (docs/recovery.md, "Directory numbers").

// requestDirectoryNumber asks for the number of the directory with directoryID, unless watch has it. It does not block.
func (a *Agent) requestDirectoryNumber(server cluster.Server, watch *watch, directoryID uint64) {
	if watch.directoryNumber.DirectoryID == directoryID || watch.isNumberRequested {
		return
	}
	watch.isNumberRequested = true
	a.Send(server, a.newNumberRequest(), func(reply *wire.Reply, err error) {
		watch.isNumberRequested = false
		if err == nil {
			a.recordDirectoryNumber(watch, reply)
			a.exchanger.SaveEntry(server.ID, a.options.Positions.GetEntry(server.ID).RaiseNumber(watch.directoryNumber))
		}
	})
}

// fetchNumberOfOtherDirectory precedes the comparison of status with saved, if only a number can show that its directory is an earlier one.
func (a *Agent) fetchNumberOfOtherDirectory(server cluster.Server, watch *watch, saved positions.Entry, status *wire.ControlReply) error {
	isComparable := saved.OwnNumber != 0 && status.Server.ActiveCount+status.Server.RecoveringCount > 0
	isUnknown := saved.IsOtherDirectory(status.Position) && !isNewDirectory(status) && !a.wasReplaced(server, saved, status.Position)
	if !isComparable || !isUnknown || watch.directoryNumber.DirectoryID == status.Position.Current.DirectoryID {
		return nil
	}
	reply, err := a.Call(server, a.newNumberRequest())
	if err == nil {
		a.recordDirectoryNumber(watch, reply)
	}
	return err
}

func (a *Agent) newNumberRequest() *wire.Request {
	return &wire.Request{Kind: wire.KindReportOpeningTerms, Map: a.env.Store().Map().ID(), ReportTerms: &wire.ReportTermsRequest{}}
}

// recordDirectoryNumber ignores a future epoch, with which a liar would outrank the directories that replace its own.
func (a *Agent) recordDirectoryNumber(watch *watch, reply *wire.Reply) {
	if reply.Terms.Directory.Epoch() <= a.env.Store().Map().Epoch {
		watch.directoryNumber = reply.Terms.Directory
	}
}
