package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// restrictFlagSyntax applies decimalValue and nonEmptyValue to the flags of command and its descendants.
func restrictFlagSyntax(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch typeName := flag.Value.Type(); {
		case strings.HasPrefix(strings.TrimPrefix(typeName, "u"), "int"):
			flag.Value = decimalValue{flag.Value}
		case flag.Name == "ca-file" || flag.Name == "token-file": // An empty path means no file.
		case typeName == "string":
			flag.Value = nonEmptyValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		restrictFlagSyntax(subcommand)
	}
}

// decimalValue parses an integer flag in base 10, as positional arguments are. pflag reads 010 as 8.
type decimalValue struct{ pflag.Value }

func (value decimalValue) Set(text string) error {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return errors.New("must be a decimal integer of at most 64 bits")
	}
	return value.Value.Set(strconv.FormatInt(number, 10))
}

// nonEmptyValue keeps an unset shell variable from selecting a flag's default. With --id "", each
// retry of a script would get a new id, and be granted again.
type nonEmptyValue struct{ pflag.Value }

func (value nonEmptyValue) Set(text string) error {
	if text == "" {
		return errors.New("must not be empty")
	}
	return value.Value.Set(text)
}
