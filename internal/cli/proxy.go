package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/server/proxy"
)

func newProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Give an application in any language the Go client's path, over local HTTP",
		Long: "Serve the id, grant, batch and pool calls of the HTTP API in plaintext, and send them on through the Go client " +
			"with each caller's own token. Run one on each application host. On SIGINT or SIGTERM it finishes the requests in progress.",
		Args: cobra.NoArgs,
	}
	var endpoints endpointFlags
	endpoints.addFlags(command.Flags())
	address := command.Flags().String("listen", "127.0.0.1:7399", "loopback `address` to listen on")
	allowInsecure := command.Flags().Bool("insecure", false, "allow listening beyond loopback, where tokens cross the network in plaintext")
	allowedHosts := command.Flags().StringSlice("allow-host", nil, "DNS `name` with dots by which callers reach the proxy; repeatable")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config := proxy.Config{Endpoints: endpoints.urls, AllowedHosts: *allowedHosts, Logger: slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))}
		if config.TLS, err = endpoints.loadTLSConfig(); err != nil {
			return err
		}
		if err := checkEndpoints(command.Context(), endpoints.urls); err != nil {
			return err
		}
		listener, err := listenLocally(*address, *allowInsecure)
		if err != nil {
			return err
		}
		return runProxy(command.Context(), config, listener)
	}
	return command
}

// checkEndpoints checks only the syntax of urls, so that a proxy can start while the cluster is down.
func checkEndpoints(ctx context.Context, urls []string) error {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := client.Connect(ctx, client.Config{Endpoints: urls}); !errors.Is(err, context.Canceled) {
		return fmt.Errorf("--url: %w", err)
	}
	return nil
}

func listenLocally(address string, allowInsecure bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen=%q: %w", address, err)
	}
	if !resolved.IP.IsLoopback() && !allowInsecure {
		return nil, fmt.Errorf("--listen=%q is not a loopback address, and callers send their tokens in plaintext; "+
			"run a proxy on each application host, or pass --insecure", address)
	}
	return net.ListenTCP("tcp", resolved)
}

func runProxy(ctx context.Context, config proxy.Config, listener net.Listener) error {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // As in runNode.
	defer runtime.KeepAlive(make([]byte, heapBallastSize))
	server := proxy.New(config)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
	config.Logger.Info("serving", "address", listener.Addr().String(), "urls", config.Endpoints)
	<-ctx.Done()
	drainServer(server.Shutdown, config.Logger)
	_ = listener.Close() // Shutdown may have preceded Serve.
	return group.Wait()
}
