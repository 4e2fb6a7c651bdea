package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestZeroOrEmptyFlagIsNotTakenAsOmitted(t *testing.T) {
	t.Setenv("ESCROWD_URL", startScriptedNode(t, func(request protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Released: request.Quantity}
	}))
	for _, step := range []remoteStep{
		{"grant create p 2 --ttl 0s", exitFailure, "--ttl=0s must be positive"},
		{"grant create p 2 --id=", exitFailure, `"--id" flag: must not be empty`},
		{"grant release a --quantity 1 --id=", exitFailure, "must not be empty"},
		{"pool adjust p --delta 1 --id=", exitFailure, "must not be empty"},
		{"pool list --timeout 0", exitFailure, "--timeout=0s must be positive"},
		{"bench missing.json --replicas 0", exitFailure, "--replicas=0"},
		{"grant release a --quantity 010 --id r --json", 0, `"released":10`},
		{"grant create p 010 --json", 0, `"quantity":10`},
		{"grant release a --id r --json", 0, `"released":0`},
	} {
		t.Run(step.line, func(t *testing.T) { runRemoteSteps(t, []remoteStep{step}) })
	}
}

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{NewRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if value := flag.Value; strings.Contains(value.Type(), "int") {
				flagCount++
				if value.Set("010") != nil || value.String() != "10" || value.Set("0x10") == nil || value.Set("0b1") == nil || value.Set("1_0") == nil {
					t.Errorf("%s --%s is not decimal", commands[0].CommandPath(), flag.Name)
				}
			}
		})
	}
	if flagCount == 0 {
		t.Error("found no integer flag")
	}
}
