package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http/httptrace"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
)

const (
	defaultURL = "http://127.0.0.1:7400"
	// connectTimeout is shorter than --timeout, so that a wrong URL fails soon.
	connectTimeout = 3 * time.Second
	// A load balancer can pass any connection to a paused node, and one Connect makes only two attempts in connectTimeout.
	connectHedgeInterval = 300 * time.Millisecond
	maxConnectCount      = 8
)

// endpointFlags say where a running cluster is.
type endpointFlags struct {
	urls   []string
	caFile string
}

func (values *endpointFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&values.urls, "url", strings.Split(cmp.Or(os.Getenv("ESCROWD_URL"), defaultURL), ","), "URLs of one or more nodes (or $ESCROWD_URL)")
	flags.StringVar(&values.caFile, "ca-file", os.Getenv("ESCROWD_CA_FILE"), "the cluster's CA certificate (or $ESCROWD_CA_FILE)")
}

// loadTLSConfig returns nil without --ca-file.
func (values *endpointFlags) loadTLSConfig() (*tls.Config, error) {
	if values.caFile == "" {
		return nil, nil
	}
	return readTLSConfig("--ca-file", values.caFile)
}

// remoteFlags are the flags of every command that calls a running cluster.
type remoteFlags struct {
	endpointFlags
	tokenFile string
	timeout   time.Duration
	isJSON    bool
	// waitsForStart applies --timeout to the first connection too, whose node may still be starting.
	waitsForStart bool
	// connections is set by a command that reloads --ca-file.
	connections *client.ConnectionPool
}

// remote is what such a command works with.
type remote struct {
	*client.Client
	command *cobra.Command
	isJSON  bool
	// connectClient returns a further client.
	connectClient func(context.Context) (*client.Client, error)
}

type remoteAction func(ctx context.Context, remote *remote, arguments []string) error

// newRemoteGroup returns a command group whose subcommands are added with addCommand.
func newRemoteGroup(name, short string) (*cobra.Command, *remoteFlags) {
	group, values := newCommandGroup(name, short), &remoteFlags{}
	group.Long = short + ".\n\n" + exitCodeHelp
	flags := group.PersistentFlags()
	values.addFlags(flags)
	flags.StringVar(&values.tokenFile, "token-file", "", "file that holds the bearer token (or the token itself in $ESCROWD_TOKEN)")
	flags.DurationVar(&values.timeout, "timeout", 30*time.Second, "how long to retry")
	flags.BoolVar(&values.isJSON, "json", false, "print JSON instead of a table")
	return group, values
}

// addCommand adds a subcommand that takes one argument per word after the first in use.
func (flags *remoteFlags) addCommand(group *cobra.Command, use, short string, action remoteAction) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " ")), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runAction(command, arguments, action)
		},
	}
	if strings.HasPrefix(use, command.Name()+" POOL") {
		command.ValidArgsFunction = flags.completePoolName
	}
	group.AddCommand(command)
	return command
}

// runAction connects to the cluster, and runs action within --timeout.
func (flags *remoteFlags) runAction(command *cobra.Command, arguments []string, action remoteAction) error {
	if flags.timeout <= 0 {
		return fmt.Errorf("--timeout=%s must be positive", flags.timeout)
	}
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	connection, err := flags.connectClient(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	return action(ctx, &remote{connection, command, flags.isJSON, flags.connectClient}, arguments)
}

// readToken returns the token in the file that --token-file names, or else that in the environment.
func readToken(tokenFile string) (string, error) {
	if tokenFile == "" {
		return os.Getenv("ESCROWD_TOKEN"), nil
	}
	content, err := config.ReadText(tokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	words := strings.Fields(string(content))
	if len(words) > 1 {
		return "", fmt.Errorf("--token-file=%q must hold one token, but has word_count=%d", tokenFile, len(words))
	}
	return strings.Join(words, ""), nil
}

// readTLSConfig returns a configuration that trusts the CA file at path, which the setting name gave.
func readTLSConfig(name, path string) (*tls.Config, error) {
	authorities, err := credentials.LoadClientAuthorities(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return &tls.Config{RootCAs: authorities}, nil
}

func (flags *remoteFlags) connectClient(ctx context.Context) (*client.Client, error) {
	token, err := readToken(flags.tokenFile)
	config := client.Config{Endpoints: flags.urls, Token: token, Connections: flags.connections}
	if err == nil {
		config.TLS, err = flags.loadTLSConfig()
	}
	if err != nil {
		return nil, err
	}
	timeout := connectTimeout * time.Duration(len(flags.urls))
	if flags.waitsForStart {
		timeout = flags.timeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := connectWithHedging(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("connect to url=%s: %w", strings.Join(flags.urls, ","), err)
	}
	return connection, nil
}

// connectWithHedging starts a client.Connect at each connectHedgeInterval. The first to get a response byte or a
// result continues alone, so that the copies do not compete for a slow link.
func connectWithHedging(ctx context.Context, config client.Config) (connection *client.Client, err error) {
	hedging, stopHedging := context.WithCancel(context.Background())
	defer stopHedging()
	var group sync.WaitGroup
	var selection sync.Once
	for index := range maxConnectCount {
		group.Go(func() {
			copyContext, cancel := context.WithCancel(ctx)
			defer cancel()
			detachCopy, isSelected := context.AfterFunc(hedging, cancel), false
			selectCopy := func() {
				selection.Do(func() {
					isSelected = detachCopy()
					stopHedging()
				})
			}
			select {
			case <-time.After(time.Duration(index) * connectHedgeInterval):
			case <-copyContext.Done():
			}
			candidate, connectErr := client.Connect(httptrace.WithClientTrace(copyContext, &httptrace.ClientTrace{GotFirstResponseByte: selectCopy}), config)
			if index > 0 && ctx.Err() != nil {
				<-hedging.Done() // At the deadline, the oldest copy has the most informative error.
			}
			if selectCopy(); isSelected {
				connection, err = candidate, connectErr
			} else if connectErr == nil {
				candidate.Close()
			}
		})
	}
	group.Wait()
	return connection, err
}

// printResult prints document with --json, and otherwise the tables.
func (remote *remote) printResult(document any, tables ...*table) error {
	output := remote.command.OutOrStdout()
	if remote.isJSON {
		return printJSONLine(output, document)
	}
	return printTables(output, tables...)
}

func printJSONLine(output io.Writer, document any) error {
	line, err := json.Marshal(document, json.Deterministic(true))
	if err == nil {
		_, err = output.Write(append(line, '\n'))
	}
	return err
}

func parseUnits(name, argument string) (int64, error) {
	units, err := strconv.ParseInt(argument, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s=%q must be an integer", name, argument)
	}
	return units, nil
}
