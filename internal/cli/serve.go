package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/base/logqueue"
	"github.com/escrowd/escrowd/internal/base/threads"
	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/server/dashboard"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/server/node"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	leadershipTransferTimeout = 2 * time.Second
	// drainTimeout exceeds the longest time that a request can take.
	drainTimeout = 5 * time.Second
	// heapBallastSize is never touched, so it takes no memory. It makes collections of a small heap rarer.
	// journal/cpu-per-response.md has the gain.
	heapBallastSize = 16 << 20
	// heapLimitRatio leaves the rest of a container's memory to the outcome indexes, which are outside the heap, and to the page cache.
	heapLimitRatio = 0.7
)

type serveOptions struct {
	configPath          string
	nodeName            string
	dataDirectory       string
	watermarkDirectory  string
	emulatedLinksPath   string
	clientListenAddress string
	peerListenAddress   string
	allowInsecure       bool
	logLevel            slog.Level
}

func newServeCommand() *cobra.Command {
	var options serveOptions
	var logLevel string
	command := &cobra.Command{
		Use:   "serve --config FILE --node NAME --data-dir DIR",
		Short: "Run one node of a cluster",
		Long: "Run one node of a cluster. On SIGINT or SIGTERM it hands its shard to another replica, " +
			"finishes the requests in progress, and exits. It ignores SIGHUP, and reloads changed files by itself.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.logLevel.UnmarshalText([]byte(logLevel)); err != nil {
				return err
			}
			output := logqueue.NewWriter(command.ErrOrStderr(), "node", options.nodeName)
			defer output.Close()
			handler := slog.NewJSONHandler(output, &slog.HandlerOptions{Level: options.logLevel})
			logger := slog.New(handler).With("node", options.nodeName)
			err := runWithStopTimeout(command.Context(), func() error { return runNode(command.Context(), options, logger) })
			if err != nil {
				logger.Error("node failed", "error", err)
				command.SilenceErrors = true // Every line of the log stays JSON.
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.configPath, "config", "", "cluster configuration `file`")
	flags.StringVar(&options.nodeName, "node", "", "`name` of this node in the configuration")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "`directory` for this node's state; created if missing")
	flags.StringVar(&options.watermarkDirectory, "watermark-dir", node.DefaultWatermarkDirectory,
		"tmpfs `directory` that outlives the process and is never backed up; it proves the disk current after a restart")
	flags.StringVar(&options.clientListenAddress, "listen-client", "", "`[HOST]:PORT` to listen on for clients, if it differs from client_address, as behind NAT")
	flags.StringVar(&options.peerListenAddress, "listen-peer", "", "`[HOST]:PORT` to listen on for nodes, if it differs from peer_address")
	flags.BoolVar(&options.allowInsecure, "insecure", false, "allow listening beyond loopback without TLS and tokens")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&options.emulatedLinksPath, "emulated-links", "", "link table of a dev cluster")
	cobra.CheckErr(errors.Join(flags.MarkHidden("emulated-links"),
		command.MarkFlagRequired("config"), command.MarkFlagRequired("node"), command.MarkFlagRequired("data-dir")))
	return command
}

func runNode(ctx context.Context, options serveOptions, logger *slog.Logger) error {
	// Files are reloaded without SIGHUP, and neither a closed terminal nor a closed log pipe may stop sales.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	defer runtime.KeepAlive(make([]byte, heapBallastSize))
	_, _ = memlimit.Set(memlimit.WithRatio(heapLimitRatio)) // Fails where there are no cgroups, and so no limit.
	file, err := config.Load(options.configPath)
	if err != nil {
		return err
	}
	nodeConfig := node.Config{Cluster: file.Cluster, DataDirectory: options.dataDirectory, WatermarkDirectory: options.watermarkDirectory, Logger: logger}
	nodeConfig.BootstrapRecordPath = filepath.Join(filepath.Dir(options.configPath), config.BootstrapRecordName)
	if nodeConfig.Node, err = file.FindNode(options.nodeName); err != nil {
		return err
	}
	advertised := file.Cluster.GetNode(nodeConfig.Node)
	clientAddress, peerAddress := cmp.Or(options.clientListenAddress, advertised.ClientAddress), cmp.Or(options.peerListenAddress, advertised.PeerAddress)
	if err := cmp.Or(config.ValidateListenAddress("--listen-client", clientAddress), config.ValidateListenAddress("--listen-peer", peerAddress)); err != nil {
		return err
	}
	nodeConfig.PeerListenAddress = peerAddress
	if nodeConfig.Credentials, err = credentials.Open(file, nodeConfig.Node, options.allowInsecure, clientAddress, peerAddress); err != nil {
		return err
	}
	var devCluster *dashboard.DevCluster
	if options.emulatedLinksPath != "" {
		if nodeConfig.Emulator, err = emulation.Open(options.emulatedLinksPath); err != nil {
			return err
		}
		devCluster = &dashboard.DevCluster{IsCut: nodeConfig.Emulator.IsCut, SendFault: func(ctx context.Context, fault dashboard.Fault) error {
			return devcluster.SendFault(ctx, filepath.Dir(options.emulatedLinksPath), devcluster.Fault{Action: fault.Action, Nodes: fault.Nodes, Sites: fault.Sites})
		}}
	}
	running, err := node.Open(nodeConfig)
	if err != nil {
		return err
	}

	// The loop outlives ctx, since the leadership transfer and the requests in progress need it.
	loopContext, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	go threads.RunDedicatedThread(loopContext)
	group.Go(func() error { return running.Run(loopContext) })
	group.Go(func() error {
		defer stopLoop()
		go file.Watch(ctx, logger, running.SetCluster)
		if nodeConfig.Credentials != nil {
			go nodeConfig.Credentials.Watch(ctx, logger)
		}
		server := httpapi.NewServer(httpapi.Config{Backend: running, Logger: logger, Credentials: nodeConfig.Credentials, DevCluster: devCluster})
		listener, err := net.Listen("tcp", clientAddress)
		if err != nil {
			return err
		}
		group.Go(func() error { return server.Serve(listener) })
		logger.Info("serving", "client_address", clientAddress, "data_directory", options.dataDirectory)
		<-ctx.Done()
		stopGracefully(running, server, logger)
		return nil
	})
	return group.Wait()
}

func stopGracefully(running *node.Node, server *httpapi.Server, logger *slog.Logger) {
	logger.Info("stopping")
	transferContext, cancelTransfer := context.WithTimeout(context.Background(), leadershipTransferTimeout)
	defer cancelTransfer()
	running.TransferLeaderships(transferContext)
	drainServer(server.Shutdown, logger)
}

func drainServer(shutDown func(context.Context) error, logger *slog.Logger) {
	drainContext, cancelDrain := context.WithTimeout(context.Background(), drainTimeout)
	defer cancelDrain()
	if err := shutDown(drainContext); err != nil {
		logger.Warn("closing connections with requests in progress", "error", err)
	}
}
