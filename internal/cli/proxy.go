package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/base/logqueue"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/server/proxy"
)

// monitorTimeout bounds a request to --listen-monitor.
const monitorTimeout = 10 * time.Second

type proxyOptions struct {
	endpointFlags
	address, monitorAddress string
	allowInsecure           bool
	allowedHosts            []string
	shutdownDelay           time.Duration
}

func newProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Give an application in any language the Go client's path, over local HTTP",
		Long: "Serve the id, grant, batch and pool calls of the HTTP API in plaintext, and send them on through the Go client " +
			"with each caller's own token. Run one on each application host. It reloads a changed --ca-file by itself. " +
			"On SIGINT or SIGTERM it serves for --shutdown-delay or until a second signal, and then finishes the requests in progress.",
		Args: cobra.NoArgs,
	}
	var options proxyOptions
	flags := command.Flags()
	options.addFlags(flags)
	flags.StringVar(&options.address, "listen", "127.0.0.1:7399", "loopback `address` to listen on")
	flags.StringVar(&options.monitorAddress, "listen-monitor", "", "second `address`, such as :7398, that serves only /metrics, /healthz and /readyz")
	flags.BoolVar(&options.allowInsecure, "insecure", false, "allow --listen beyond loopback, where tokens cross the network in plaintext")
	flags.StringSliceVar(&options.allowedHosts, "allow-host", nil, "DNS `name` with dots by which callers reach the proxy; repeatable")
	flags.DurationVar(&options.shutdownDelay, "shutdown-delay", 5*time.Second, "how long to keep serving after a signal, for an application that stops at the same time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		output := logqueue.NewWriter(command.ErrOrStderr())
		defer output.Close()
		return runProxy(command.Context(), options, slog.New(slog.NewJSONHandler(output, nil)))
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

func runProxy(ctx context.Context, options proxyOptions, logger *slog.Logger) error {
	if options.shutdownDelay < 0 {
		return fmt.Errorf("--shutdown-delay=%s must not be negative", options.shutdownDelay)
	}
	tlsConfig, err := options.loadTLSConfig()
	if err := cmp.Or(err, checkEndpoints(ctx, options.urls)); err != nil {
		return err
	}
	listener, err := listenLocally(options.address, options.allowInsecure)
	if err != nil {
		return err
	}
	defer listener.Close()
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // As in runNode.
	stopSignals := make(chan os.Signal, 2)
	signal.Notify(stopSignals, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(stopSignals)
	defer runtime.KeepAlive(make([]byte, heapBallastSize))

	server := proxy.New(proxy.Config{Endpoints: options.urls, TLS: tlsConfig, AllowedHosts: options.allowedHosts, Logger: logger})
	monitor := &http.Server{Handler: server.GetMonitorHandler(), ReadTimeout: monitorTimeout, WriteTimeout: monitorTimeout}
	defer monitor.Close()
	defer drainServer(server.Shutdown, logger)
	serveErrors := make(chan error, 2)
	if options.monitorAddress != "" {
		monitorListener, err := net.Listen("tcp", options.monitorAddress)
		if err != nil {
			return fmt.Errorf("--listen-monitor=%q: %w", options.monitorAddress, err)
		}
		options.monitorAddress = monitorListener.Addr().String()
		go func() { serveErrors <- monitor.Serve(monitorListener) }()
	}
	go func() { serveErrors <- server.Serve(listener) }()
	if options.caFile != "" {
		go options.watchCAFile(ctx, server.SetTLS, logger)
	}
	logger.Info("serving", "address", listener.Addr().String(), "monitor_address", options.monitorAddress, "urls", options.urls)
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	server.MarkStopping()
	logger.Info("stopping; a second signal ends the delay", "shutdown_delay", options.shutdownDelay.String())
	waitForSecondSignal(stopSignals, options.shutdownDelay)
	return nil
}

func (values *endpointFlags) watchCAFile(ctx context.Context, setTLS func(*tls.Config), logger *slog.Logger) {
	config.WatchFiles(ctx, []string{values.caFile}, func() error {
		tlsConfig, err := values.loadTLSConfig()
		if err == nil {
			setTLS(tlsConfig)
			logger.Info("CA file loaded", "path", values.caFile)
		}
		return err
	}, func(err error) { logger.Error("CA file rejected; the previous one stays in force", "error", err) })
}

func waitForSecondSignal(signals <-chan os.Signal, timeout time.Duration) {
	expiry := time.After(timeout)
	for range 2 {
		select {
		case <-signals:
		case <-expiry:
			return
		}
	}
}
