package fhirimport

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// ApplyManifest reads the manifest at path, and puts its files, types and times into input and options.
// A value that those already have stands for a parameter of a POST request, which the manifest omits.
func ApplyManifest(path string, input *plan.Options, options *ImportOptions) error {
	manifest, err := fhir.LoadManifest(path, input.BaseURL)
	if err != nil {
		return err
	}
	if options.RequestURL != "" {
		if err := manifest.Request.SetURL(options.RequestURL, input.BaseURL); err != nil {
			return fmt.Errorf("--request: %w", err)
		}
	}
	if err := checkRequest(manifest, input, options); err != nil {
		return fmt.Errorf("manifest %s: %w", path, err)
	}
	input.Paths = manifest.Paths
	input.DeletedPaths = manifest.DeletedPaths
	input.ManifestFiles = manifest.Files
	options.ExportedAt = manifest.TransactionTime
	applyRequest(manifest.Request, input, options)
	return nil
}

// ApplyRequestURL is ApplyManifest for files without a manifest, whose request has the URL options.RequestURL.
func ApplyRequestURL(input *plan.Options, options *ImportOptions) error {
	var request fhir.Request
	err := request.SetURL(options.RequestURL, input.BaseURL)
	if err = cmp.Or(err, checkParameters(request, input, options)); err != nil {
		return fmt.Errorf("--request: %w", err)
	}
	applyRequest(request, input, options)
	return nil
}

func applyRequest(request fhir.Request, input *plan.Options, options *ImportOptions) {
	if len(request.Types) > 0 {
		input.RequestedTypes = request.Types
	}
	input.IsWholeServer = request.HasURL() && request.HashPatients() == 0
	options.Since = cmp.Or(request.Since, options.Since)
	options.Request = &request
}

// applyLoggedRequest takes the request of files without a manifest from a bulk data client's log among them.
// The files may be only some of the request's, so their types stay as stated.
func (r *importRun) applyLoggedRequest() error {
	if r.options.Request != nil || r.plan.Export.LoggedRequestURL == "" {
		return nil
	}
	var request fhir.Request
	err := request.SetURL(r.plan.Export.LoggedRequestURL, r.plan.Options.BaseURL)
	if request.Types = nil; request.Since.Equal(r.options.Since) {
		request.Since = time.Time{}
	}
	if err = cmp.Or(err, checkParameters(request, &r.plan.Options, &r.options)); err != nil {
		return RefusalError{fmt.Errorf("the log of the export: %w", err)}
	}
	r.options.Since = cmp.Or(request.Since, r.options.Since)
	r.options.Request = &request
	return nil
}

// checkRequest refuses a manifest that contradicts input or options, or that together with them leaves its period open.
func checkRequest(manifest fhir.Manifest, input *plan.Options, options *ImportOptions) error {
	request := manifest.Request
	since := cmp.Or(request.Since, options.Since)
	switch {
	case manifest.TransactionTime.Unix() <= 0 || manifest.TransactionTime.Before(since):
		return fmt.Errorf("transactionTime is %s, expected a time after 1970 and after the export's _since",
			manifest.TransactionTime.Format(time.RFC3339))
	case !request.HasURL() && (!input.IsComplete || len(input.RequestedTypes) > 0):
		return errors.New("it has no request, so the export may be of a Group and lack a new member's earlier resources; " +
			"pass the request's URL with --request")
	}
	return checkParameters(request, input, options)
}

// checkParameters is checkRequest for the parameters of request.
func checkParameters(request fhir.Request, input *plan.Options, options *ImportOptions) error {
	switch {
	case len(request.Types) > 0 && len(input.RequestedTypes) > 0:
		return errors.New("its request has _type, so omit --type")
	case !request.Since.IsZero() && !options.Since.IsZero():
		return errors.New("its request has _since, so omit --since")
	case input.IsComplete && (!request.Since.IsZero() || !request.Until.IsZero()):
		return errors.New("its request has _since or _until, so the export is not complete; omit --complete")
	case request.Patients != nil && (input.IsComplete || !cmp.Or(request.Since, request.Until, options.Since).IsZero()):
		return errors.New("its request selects patients, so it must have their whole history, and no other patient's; " +
			"export without _since and _until, and omit --complete and --since")
	case input.IsComplete, request.Patients != nil:
		return nil
	case request.HasMutableFilter:
		return errors.New("its request has a _typeFilter on more than category, class, intent and type, so an incremental export lacks " +
			"the resources that have left the filter, and a stopped order would stay active; export without it, and use --exclude-status")
	case request.Since.IsZero() && options.Since.IsZero() && !options.AllowsGap:
		return errors.New("its request has no _since, but the manifest of a POST request omits all parameters; " +
			"pass --complete, or --since with the request's _since")
	}
	return nil
}

// checkFilter refuses a filtered increment, unless the operator states that no resource can leave the filter.
func (r *importRun) checkFilter() error {
	isIncrement := !r.plan.Options.IsComplete && r.options.getNamedPatients() == nil
	if r.options.Request == nil || !r.options.Request.HasFilter() || !isIncrement || r.options.HasConstantFilter {
		return nil
	}
	return errors.New("the incremental export has a _typeFilter, so it lacks each resource that has left the filter, and no list was written; " +
		"export without it, or pass --constant-filter if the source never changes the filtered elements")
}

// checkRequestPath refuses an export whose request may have selected only patient, who is in the export or has a binding.
func (r *importRun) checkRequestPath(patient fhir.SourcePatient) error {
	request := r.options.Request
	if request == nil || request.PossiblePatientID == "" || fhir.HashPatientID(request.PossiblePatientID) != patient {
		return nil
	}
	return RefusalError{fmt.Errorf("the manifest's request may select only the patient %.64q, so no list was written; "+
		"pass the files without the manifest, with --exported-at and --allow-gap, or pass --base-url if that "+
		"segment ends the server's base URL", request.PossiblePatientID)}
}
