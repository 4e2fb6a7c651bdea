version: "2"
run:
  build-tags:
    - balancers
    - failpoints
    - runbook
    - upgrade
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        testing:
          files:
            - "$all"
            - "!$test"
            - "!**/internal/testing/**"
            - "!**/benchmarks/**"
            - "!**/tests/failpointcheck/**"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/testing, desc: the binary contains no test support }
        tools:
          files:
            - "$all"
            - "!$test"
            - "!**/internal/cli/**"
            - "!**/internal/tools/**"
            - "!**/internal/testing/**"
            - "!**/benchmarks/**"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/tools, desc: only commands and tests use the load and cluster tools }
        raft:
          files:
            - "$all"
            - "!**/internal/replication/raftnode/**"
          deny:
            - { pkg: go.etcd.io/raft, desc: only raftnode uses the Raft library }
        base:
          files:
            - "**/internal/base/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/cluster, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/storage, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/escrow, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/replication, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/engine, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/server, desc: a higher layer }
        cluster-and-storage:
          files:
            - "**/internal/cluster/**"
            - "**/internal/storage/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/escrow, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/replication, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/engine, desc: a higher layer }
            - { pkg: github.com/escrowd/escrowd/internal/server, desc: a higher layer }
        escrow:
          files:
            - "**/internal/escrow/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/replication, desc: not a lower layer }
            - { pkg: github.com/escrowd/escrowd/internal/engine, desc: not a lower layer }
            - { pkg: github.com/escrowd/escrowd/internal/server, desc: not a lower layer }
        replication:
          files:
            - "**/internal/replication/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/escrow, desc: not a lower layer }
            - { pkg: github.com/escrowd/escrowd/internal/engine, desc: not a lower layer }
            - { pkg: github.com/escrowd/escrowd/internal/server, desc: not a lower layer }
        engine:
          files:
            - "**/internal/engine/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/server, desc: a higher layer }
        safety:
          files:
            - "**/internal/escrow/ledger/**"
            - "**/internal/escrow/lease/**"
            - "**/internal/escrow/transfer/**"
            - "**/internal/escrow/floor/**"
            - "**/internal/escrow/stream/**"
            - "**/internal/escrow/suspend/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/cluster/affinity, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/rate, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/broker, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/proof, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/release, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/rebalance, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/core, desc: safety must not depend on tuning policy }
            - { pkg: github.com/escrowd/escrowd/internal/escrow/allocator, desc: safety must not depend on tuning policy }
        server:
          files:
            - "**/internal/server/**"
            - "!**/internal/server/proxy/**"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/client, desc: nodes share only package api with the client }
        api:
          files:
            - "**/api/*.go"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal, desc: the public types depend on no other package }
        client:
          files:
            - "**/client/*.go"
            - "!$test"
          deny:
            - { pkg: github.com/escrowd/escrowd/internal/cluster/protocol, desc: the client imports no peer protocol }
            - { pkg: github.com/escrowd/escrowd/internal/storage, desc: the client depends only on the public API }
            - { pkg: github.com/escrowd/escrowd/internal/escrow, desc: the client depends only on the public API }
            - { pkg: github.com/escrowd/escrowd/internal/replication, desc: the client depends only on the public API }
            - { pkg: github.com/escrowd/escrowd/internal/engine, desc: the client depends only on the public API }
            - { pkg: github.com/escrowd/escrowd/internal/server, desc: the client depends only on the public API }
    forbidigo:
      forbid:
        - { pattern: '^rapid\.(Make)?Check$', msg: "use propertytest.Check, which has a fixed seed" }
        - { pattern: '^synctest\.Test$', msg: "use fakeclock.RunTest, which does not crash the race detector" }
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
