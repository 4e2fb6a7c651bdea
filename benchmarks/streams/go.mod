module github.com/escrowd/escrowd/benchmarks/streams

go 1.26.8

require (
	github.com/escrowd/escrowd v0.0.0
	github.com/gobwas/ws v1.6.1
	github.com/prometheus/procfs v0.22.0
	golang.org/x/sys v0.51.0
	google.golang.org/grpc v1.85.0
	google.golang.org/protobuf v1.36.12
)

require (
	github.com/gobwas/httphead v0.1.0 // indirect
	golang.org/x/net v0.60.0 // indirect
	golang.org/x/text v0.45.0 // indirect
	golang.org/x/time v0.16.0 // indirect
	google.golang.org/genproto/googleapis/rpc v0.0.0-20260817212433-ac3dfec99bb1 // indirect
)

replace github.com/escrowd/escrowd => ../..
