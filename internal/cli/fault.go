package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

func newFaultCommand() *cobra.Command {
	command := newCommandGroup("fault", "Inject a fault into a running dev cluster, and return once it is in force")
	directory := command.PersistentFlags().String("dir", defaultDevDirectory, `directory of the running "escrowd dev"`)

	var fault devcluster.Fault
	addAction := func(use, short string, validateArguments cobra.PositionalArgs) *cobra.Command {
		action := &cobra.Command{
			Use:   use,
			Short: short,
			Args:  validateArguments,
			RunE: func(action *cobra.Command, arguments []string) error {
				fault.Action = action.Name()
				if err := parseFaultArguments(&fault, arguments); err != nil {
					return err
				}
				return devcluster.SendFault(action.Context(), *directory, fault)
			},
		}
		command.AddCommand(action)
		return action
	}
	addAction("kill NODE...", "Send SIGKILL; the nodes stay down until start", cobra.MinimumNArgs(1))
	addAction("start NODE...", "Start nodes that are down", cobra.MinimumNArgs(1))
	addAction("pause NODE...", "Send SIGSTOP", cobra.MinimumNArgs(1))
	slowFlags := addAction("slow NODE...", "Alternate SIGSTOP and SIGCONT until resume", cobra.MinimumNArgs(1)).Flags()
	slowFlags.DurationVar(&fault.StopDuration, "stop", 200*time.Millisecond, "duration of each stop")
	slowFlags.DurationVar(&fault.RunDuration, "run", 100*time.Millisecond, "time between two stops")
	addAction("resume NODE...", "End pause or slow", cobra.MinimumNArgs(1))
	addAction("cut SITE_A SITE_B", "Silently drop the traffic between two sites", cobra.ExactArgs(2)).
		Flags().BoolVar(&fault.OneWay, "one-way", false, "drop only the traffic from SITE_A to SITE_B")
	addAction("heal [SITE_A SITE_B]", "Restore both directions of one link, or of all links", cobra.MaximumNArgs(2))
	addAction("rtt SITE_A SITE_B DURATION", "Set the round trip between two sites", cobra.ExactArgs(3))
	return command
}

func parseFaultArguments(fault *devcluster.Fault, arguments []string) (err error) {
	switch fault.Action {
	case "cut", "heal":
		fault.Sites = arguments
	case "rtt":
		fault.Sites = arguments[:2]
		if fault.RoundTrip, err = time.ParseDuration(arguments[2]); err != nil {
			return fmt.Errorf("rtt=%q must be a duration such as 120ms", arguments[2])
		}
	default:
		fault.Nodes = arguments
	}
	return nil
}
