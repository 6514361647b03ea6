package main

import (
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

func newServerCommand() *cobra.Command {
	var configPath, secretsPath, behaviorName, behaviorFile, forgedValue string
	var isAlone bool
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a Byzantine server in place of a correct one",
		Long: "Run a server that lies to clients and repair agents. It answers at once, even while its replica is recovering.\n" +
			"Servers with the same behavior collude unless --alone is given.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			behavior, err := byzantine.ParseBehavior(behaviorName)
			if err != nil {
				return err
			}
			serverConfig, err := config.LoadServer(configPath)
			if err != nil {
				return err
			}
			clientConfig, err := config.LoadClient(secretsPath)
			if err != nil {
				return err
			}
			options := byzantine.Options{ForgedValue: []byte(forgedValue), LargeValueBytes: wire.MaxValueBytes}
			if options.Keyring, err = envelope.LoadKeyring(clientConfig.SecretsFile); err != nil {
				return err
			}
			if isAlone {
				options.Salt = rand.Uint64()
			}
			return byzantine.RunServer(command.Context(), byzantine.ServerOptions{
				Config:       serverConfig,
				Liar:         byzantine.NewLiar(behavior, options),
				BehaviorFile: behaviorFile,
				Logger:       slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "server.toml of the server to replace")
	flags.StringVar(&secretsPath, "secrets", "", "a client.toml, whose secrets encrypt the forged values")
	flags.StringVar(&behaviorName, "behavior", "", fmt.Sprintf("one of %v", byzantine.ListBehaviors()))
	flags.StringVar(&behaviorFile, "behavior-file", "", "file that is polled for the name of another behavior")
	flags.StringVar(&forgedValue, "forged-value", "forged", "plaintext of every forged value")
	flags.BoolVar(&isAlone, "alone", false, "forge versions that no other server supports")
	for _, name := range []string{"config", "secrets", "behavior"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
