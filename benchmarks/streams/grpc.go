package main

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const staticWindowSize = 4 << 20

// This is: service Calls { rpc Exchange(stream BytesValue) returns (stream BytesValue); }
var streamDescription = grpc.StreamDesc{StreamName: "Exchange", ServerStreams: true, ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
	var calls wrapperspb.BytesValue
	for stream.RecvMsg(&calls) == nil {
		exitOnError(stream.SendMsg(wrapperspb.Bytes(makeResults(calls.Value))))
	}
	return nil
}}

// makeGRPCCarrier can fix the windows, which turns off the pings that estimate the bandwidth-delay product.
func makeGRPCCarrier(hasStaticWindows bool) carrier {
	var serverOptions []grpc.ServerOption
	var dialOptions []grpc.DialOption
	if hasStaticWindows {
		serverOptions = []grpc.ServerOption{grpc.StaticConnWindowSize(staticWindowSize), grpc.StaticStreamWindowSize(staticWindowSize)}
		dialOptions = []grpc.DialOption{grpc.WithStaticConnWindowSize(staticWindowSize), grpc.WithStaticStreamWindowSize(staticWindowSize)}
	}
	return carrier{
		serve: func(listener net.Listener, config *tls.Config) {
			server := grpc.NewServer(append(serverOptions, grpc.Creds(credentials.NewTLS(config)))...)
			server.RegisterService(&grpc.ServiceDesc{ServiceName: "escrowd.Calls", Streams: []grpc.StreamDesc{streamDescription}}, nil)
			exitOnError(server.Serve(listener))
		},
		connect: func(socket net.Conn, config *tls.Config) exchangeFunc {
			conn := getValue(grpc.NewClient("passthrough:///"+config.ServerName, append(dialOptions, grpc.WithTransportCredentials(credentials.NewTLS(config)),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }))...))
			stream := getValue(conn.NewStream(context.Background(), &streamDescription, "/escrowd.Calls/Exchange"))
			var results wrapperspb.BytesValue
			return func(calls []byte, _ int) {
				exitOnError(stream.SendMsg(wrapperspb.Bytes(calls)))
				exitOnError(stream.RecvMsg(&results))
			}
		},
	}
}
