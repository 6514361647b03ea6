package gateway

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway/audit"
)

// auditDirectorySuffix turns an audit_log_file that is not a pipe into the name of the audit directory.
const auditDirectorySuffix = ".d"

func openAuditLog(file config.Gateway, options Options) (*audit.Log, error) {
	auditOptions := audit.Options{
		Timeout: max(options.Timeout, healthCheckTimeout), Logger: options.Logger, WrapFile: options.wrapAuditFile,
	}
	info, err := os.Stat(file.AuditLogFile)
	switch {
	case file.AuditDirectory != "":
		auditOptions.Directory = file.AuditDirectory
	case err == nil && !info.Mode().IsRegular():
		auditOptions.PipePath = file.AuditLogFile
	default:
		// The directory belongs on the file's own volume, also if the path is a link such as /dev/stdout.
		target, _ := filepath.EvalSymlinks(file.AuditLogFile)
		auditOptions.Directory = cmp.Or(target, file.AuditLogFile) + auditDirectorySuffix
		options.Logger.Warn("audit_log_file is not a pipe, so it gets no entries; collect them from this directory, "+
			"and replace the key by audit_directory", "directory", auditOptions.Directory)
	}
	log, err := audit.Open(auditOptions)
	if err != nil {
		return nil, fmt.Errorf("open the audit log: %w (audit_directory must name a directory that the gateway can write, "+
			"or audit_log_file a pipe that has a reader)", err)
	}
	return log, nil
}

// replaySpool runs in the background, so that a blocked state directory delays neither the start nor the shutdown.
func (h *handler) replaySpool(ctx context.Context, stateDirectory string) {
	if err := h.auditLog.ReplaySpool(ctx, stateDirectory); err != nil {
		h.logger.Warn("cannot move the entries of an audit-spool file to the audit log; the next start tries again", "error", err)
	}
}

func (h *handler) newAuditEntry(c *call, operation, key string) audit.Entry {
	return audit.Entry{
		Client:        c.client,
		Address:       c.request.RemoteAddr,
		Operation:     operation,
		IsConditional: !c.conditions.isEmpty(),
		Record:        h.getRecordID(key).String(),
		Outcome:       audit.OutcomeStarted,
	}
}

func addResult(entry audit.Entry, version maskstore.Version, failure *problem) audit.Entry {
	entry.Outcome = getOutcome(failure)
	if !version.IsZero() && entry.Outcome != problemNotFound.Code {
		entry.Version = version.String()
	}
	return entry
}

func getOutcome(failure *problem) string {
	if failure != nil {
		return failure.Code
	}
	return audit.OutcomeOK
}

func newAuditProblem() *problem {
	return problemAuditUnavailable.withDetail("the gateway cannot write its audit log, so it refused the operation")
}
