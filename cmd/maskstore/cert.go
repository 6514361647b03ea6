package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	day             = 24 * time.Hour
	maxValidityDays = 3650
)

func newCertCommand() *cobra.Command {
	command := &cobra.Command{Use: "cert", Short: "Request, issue, renew, revoke and list certificates"}
	command.AddCommand(newCertRequestCommand(), newCertIssueCommand(), newCertRenewCommand(), newCertRevokeCommand(), newCertListCommand())
	return command
}

func newCertRequestCommand() *cobra.Command {
	var identity pki.Identity
	var keyPath, requestPath string
	command := &cobra.Command{
		Use:     "request --id ID --role ROLE --site SITE",
		Short:   "Create a private key and a signing request, on the host that will use them",
		Example: "  maskstore cert request --id ward-7 --role client --site north",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			keyPath, requestPath = cmp.Or(keyPath, identity.ID+".key"), cmp.Or(requestPath, identity.ID+".csr")
			if err := provision.CreateRequest(identity, keyPath, requestPath); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Keep %s on this host, and send %s to the administrator.\n", keyPath, requestPath)
			return err
		},
	}
	addIdentityFlags(command, &identity)
	command.Flags().StringVar(&keyPath, "key", "", "private key `FILE` to create (default ID.key)")
	command.Flags().StringVarP(&requestPath, "output", "o", "", "signing request `FILE` to create (default ID.csr)")
	return command
}

func newCertIssueCommand() *cobra.Command {
	var identity pki.Identity
	var outputPath string
	var allowsUnlistedSite bool
	command := &cobra.Command{
		Use:     "issue REQUEST --id ID --role ROLE --site SITE",
		Short:   "Issue a certificate for a signing request that asks for exactly this ID, role and site",
		Example: "  maskstore cert issue ward-7.csr --id ward-7 --role client --site north",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			issuer, err := openRefreshedIssuer(command)
			if err != nil {
				return err
			}
			outputPath = cmp.Or(outputPath, identity.ID+".crt")
			requestPEM, err := os.ReadFile(arguments[0])
			if err = cmp.Or(err, identity.Validate(), provision.CheckCertificateDestination(outputPath, identity)); err != nil {
				return err
			}
			issuer.AllowsUnlistedSite = allowsUnlistedSite
			certificate, err := issuer.IssueRequest(identity, requestPEM, getValidity(command))
			if err != nil {
				return err
			}
			return saveCertificate(command, certificate, outputPath)
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addIdentityFlags(command, &identity)
	addValidityFlag(command)
	addUnlistedSiteFlag(command, &allowsUnlistedSite)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "certificate `FILE` to write (default ID.crt)")
	return command
}

func newCertRenewCommand() *cobra.Command {
	var isExpiringSelected bool
	var outputPath, outputDirectory string
	command := &cobra.Command{
		Use:   "renew {ID... | --expiring}",
		Short: "Issue new certificates for the keys that hosts already have",
		Long: `Issue new certificates for the keys that hosts already have.

Copy each result over the host's certificate_file. A running process uses it within 2 s.`,
		Example: "  maskstore cert renew north-1 --output north-1/server.crt\n  maskstore cert renew --expiring --dir renewed",
		RunE: func(command *cobra.Command, ids []string) error {
			if isExpiringSelected == (len(ids) > 0) {
				return newUsageError("expected either IDs or --expiring")
			}
			if outputPath != "" && len(ids) != 1 {
				return newUsageError("--output needs exactly one ID; use --dir for several")
			}
			issuer, err := openRefreshedIssuer(command)
			if err != nil {
				return err
			}
			listCurrent := issuer.ListCurrent
			if len(ids) > 0 {
				listCurrent = func() ([]provision.Certificate, error) { return issuer.ListCurrentOf(ids) }
			}
			current, err := listCurrent()
			if err != nil {
				return err
			}
			selected, err := selectForRenewal(slices.Clone(current), ids)
			if err = cmp.Or(err, atomicfile.CreateDirectory(outputDirectory, 0o755)); err != nil {
				return err
			}
			if outputPath != "" && len(selected) > 1 {
				return fmt.Errorf("ID %q has certificates for %d keys; use --dir, or revoke the unused ones by serial", ids[0], len(selected))
			}
			if len(selected) == 0 {
				fmt.Fprintln(command.OutOrStdout(), "No certificate expires within 30 days.")
			}
			for _, previous := range selected {
				if err := renewCertificate(command, issuer, previous, cmp.Or(outputPath, filepath.Join(outputDirectory, getRenewalFileName(previous, current)))); err != nil {
					return err
				}
			}
			return nil
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addValidityFlag(command)
	command.Flags().BoolVar(&isExpiringSelected, "expiring", false, "renew every certificate that expires within 30 days")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "certificate `FILE` to write, for one ID")
	command.Flags().StringVar(&outputDirectory, "dir", ".", "`DIRECTORY` in which to write ID.crt")
	command.MarkFlagsMutuallyExclusive("output", "dir")
	return command
}

// selectForRenewal returns the current certificates of ids, or the expiring ones if ids is empty.
func selectForRenewal(current []provision.Certificate, ids []string) ([]provision.Certificate, error) {
	if len(ids) == 0 {
		return slices.DeleteFunc(current, func(certificate provision.Certificate) bool { return !certificate.ExpiresSoon(time.Now()) }), nil
	}
	for _, id := range ids {
		if !slices.ContainsFunc(current, func(certificate provision.Certificate) bool { return certificate.ID == id }) {
			return nil, fmt.Errorf("ID %q has no certificate that is not revoked; use cert request and cert issue", id)
		}
	}
	return slices.DeleteFunc(current, func(certificate provision.Certificate) bool { return !slices.Contains(ids, certificate.ID) }), nil
}

// getRenewalFileName adds the previous serial if several of the current certificates have one ID.
func getRenewalFileName(previous provision.Certificate, current []provision.Certificate) string {
	// current is sorted by ID.
	first, _ := slices.BinarySearchFunc(current, previous.ID, func(other provision.Certificate, id string) int { return cmp.Compare(other.ID, id) })
	if first+1 < len(current) && current[first+1].ID == previous.ID {
		return previous.ID + "-" + previous.Serial + ".crt"
	}
	return previous.ID + ".crt"
}

func renewCertificate(command *cobra.Command, issuer *provision.Issuer, previous provision.Certificate, path string) error {
	if err := provision.CheckCertificateDestination(path, previous.Identity); err != nil {
		return err
	}
	certificate, err := issuer.Renew(previous, getValidity(command))
	if err != nil {
		return err
	}
	return saveCertificate(command, certificate, path)
}

func newCertRevokeCommand() *cobra.Command {
	var selection provision.Selection
	command := &cobra.Command{
		Use:   "revoke {ID... | --serial SERIAL | --site SITE}",
		Short: "Revoke certificates and send the list to every server",
		Long: `Revoke certificates, and all others with the same keys, and send the list to every server.

A revoked ID or site is never certified again. To replace a host's key and keep its ID, use --serial.
A server closes the certificates' open connections and refuses new ones. The exit status is 1
if a server did not confirm the list. Repeating the command sends the list again.`,
		RunE: func(command *cobra.Command, ids []string) error {
			if selection.IDs = ids; len(ids)+len(selection.Serials)+len(selection.Sites) == 0 {
				return newUsageError("expected an ID, --serial or --site")
			}
			issuer, err := openIssuer(command)
			if err != nil {
				return err
			}
			report, err := issuer.Revoke(command.Context(), selection, getTimeout(command))
			if err != nil {
				return err
			}
			err = printReport(command, report, func() error { return printRevocationReport(command.OutOrStdout(), report) })
			if err == nil && len(report.Unconfirmed) > 0 {
				err = fmt.Errorf("the list is signed, but %d servers did not confirm it; repeat the command when they are reachable", len(report.Unconfirmed))
			}
			return errors.Join(err, checkSiteCoverage(report))
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addTimeoutFlag(command, defaultTimeout)
	addJSONFlag(command)
	command.Flags().BoolVar(&selection.AcceptsOutage, "accept-outage", false, "revoke IDs or sites even if a group loses its write quorum until cluster apply --stopped")
	command.Flags().StringArrayVar(&selection.Serials, "serial", nil, "revoke the certificate with this `SERIAL`; repeatable")
	command.Flags().StringArrayVar(&selection.Sites, "site", nil, "revoke this `SITE` permanently; repeatable")
	return command
}

// checkSiteCoverage fails if the revocation of a site may have missed some of its hosts.
func checkSiteCoverage(report provision.RevocationReport) error {
	if len(report.WithoutSite) == 0 {
		return nil
	}
	return fmt.Errorf("%d certificates name no site and are still valid; revoke by ID those that were at the site, and replace the others with certificates that name theirs", len(report.WithoutSite))
}

func printRevocationReport(output io.Writer, report provision.RevocationReport) error {
	if len(report.Revoked) > 0 {
		if err := printCertificates(output, report.Revoked); err != nil {
			return err
		}
	}
	for _, failure := range report.Unconfirmed {
		fmt.Fprintf(output, "unconfirmed: %s: %s\n", failure.ID, failure.Error)
	}
	for _, certificate := range report.WithoutSite {
		fmt.Fprintf(output, "no site: %s %s, serial %s\n", certificate.Role, certificate.ID, certificate.Serial)
	}
	if len(report.UnlistedSites) > 0 {
		fmt.Fprintf(output, "These sites have no server, and their certificates stay valid: %q\n", report.UnlistedSites)
	}
	_, err := fmt.Fprintf(output, "Certificates revoked: %d. Servers with list version %d: %d of %d.\n",
		len(report.Revoked), report.Version, report.ConfirmedCount, report.ConfirmedCount+len(report.Unconfirmed))
	return err
}

func newCertListCommand() *cobra.Command {
	var isAllSelected, isExpiringSelected bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List the latest certificate of each key",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			issuer, err := openIssuer(command)
			if err != nil {
				return err
			}
			listCertificates := issuer.ListCurrent
			if isAllSelected {
				listCertificates = issuer.ListCertificates
			}
			if isExpiringSelected {
				listCertificates = func() ([]provision.Certificate, error) { return issuer.ListExpiring(time.Now()) }
			}
			certificates, err := listCertificates()
			if err != nil {
				return err
			}
			return printReport(command, map[string]any{"certificates": certificates}, func() error { return printCertificates(command.OutOrStdout(), certificates) })
		},
	}
	addConfigFlag(command, provision.AdminConfigFileName)
	addJSONFlag(command)
	command.Flags().BoolVar(&isAllSelected, "all", false, "include replaced and revoked certificates")
	command.Flags().BoolVar(&isExpiringSelected, "expiring", false, "list the valid certificates that expire within 30 days, renewed ones included")
	return command
}

func printCertificates(output io.Writer, certificates []provision.Certificate) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tROLE\tSITE\tSERIAL\tEXPIRES\tSTATE")
	for _, certificate := range certificates {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", certificate.ID, certificate.Role, cmp.Or(certificate.Site, "-"),
			certificate.Serial, certificate.NotAfter.Format(time.DateOnly), getCertificateState(certificate, time.Now()))
	}
	return table.Flush()
}

func getCertificateState(certificate provision.Certificate, now time.Time) string {
	switch {
	case certificate.IsRevoked:
		return "revoked"
	case certificate.IsRenewed:
		return "renewed"
	case now.After(certificate.NotAfter):
		return "expired"
	case certificate.ExpiresSoon(now):
		return "expiring"
	}
	return "valid"
}

func saveCertificate(command *cobra.Command, certificate provision.Certificate, path string) error {
	if err := certificate.Save(path); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %s %s, serial %s, expires %s.\n",
		path, certificate.Role, certificate.ID, certificate.Serial, certificate.NotAfter.Format(time.DateOnly))
	return err
}

func openIssuer(command *cobra.Command) (*provision.Issuer, error) {
	admin, err := loadConfig(command, config.LoadClient)
	if err != nil {
		return nil, err
	}
	return provision.OpenIssuer(admin)
}

func openRefreshedIssuer(command *cobra.Command) (*provision.Issuer, error) {
	issuer, err := openIssuer(command)
	if err != nil {
		return nil, err
	}
	return issuer, issuer.RefreshState(command.Context())
}

func addIdentityFlags(command *cobra.Command, identity *pki.Identity) {
	command.Flags().StringVar(&identity.ID, "id", "", "the host's `ID`")
	command.Flags().StringVar(&identity.Site, "site", "", "the host's `SITE`; only an administrator may have none")
	command.Flags().Func("role", "`ROLE`: server, client, repair or admin", func(name string) error { return identity.Role.UnmarshalText([]byte(name)) })
	requireFlags(command, "id", "role")
}

// validityValue is a flag value in days.
type validityValue time.Duration

func (v *validityValue) Type() string { return "int" }

func (v *validityValue) String() string { return strconv.Itoa(int(time.Duration(*v) / day)) }

func (v *validityValue) Set(text string) error {
	dayCount, err := strconv.Atoi(text)
	if err != nil || dayCount < 1 || dayCount > maxValidityDays {
		return errors.New("expected 1 to " + strconv.Itoa(maxValidityDays))
	}
	*v = validityValue(time.Duration(dayCount) * day)
	return nil
}

func addValidityFlag(command *cobra.Command) {
	validity := validityValue(pki.DefaultValidity)
	command.Flags().Var(&validity, "days", "days until the certificate expires")
}

func getValidity(command *cobra.Command) time.Duration {
	return time.Duration(*command.Flag("days").Value.(*validityValue))
}
