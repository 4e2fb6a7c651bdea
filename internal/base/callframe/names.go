package callframe

// These are the API's names of protocol.Outcome and protocol.State.
var (
	OutcomeNames = [...]string{1: "granted", 2: "sold_out", 3: "cancelled"}
	StateNames   = [...]string{0: "none", 1: "held", 2: "confirmed", 3: "released", 4: "expired"}
)
