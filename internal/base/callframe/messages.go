package callframe

//go:generate go tool msgp -file messages.go -io=false -tests=false
//msgp:unmarshal ignore Call CallItem
//msgp:vartuple Result ResultItem
//msgp:limit arrays:1024

// Call has the members of a stream's call, under their JSON names. A node reads both encodings with one parser, so no
// decoder is generated.
type Call struct {
	Operation   string     `msg:"op"`
	ID          string     `msg:"id,omitempty"`
	GrantID     string     `msg:"grant_id,omitempty"`
	Pool        string     `msg:"pool,omitempty"`
	Quantity    int64      `msg:"quantity,omitempty"`
	TTLMillis   int64      `msg:"ttl_ms,omitempty"`
	Items       []CallItem `msg:"items,omitempty"`
	AnyOf       []string   `msg:"any_of,omitempty"`
	MinQuantity int64      `msg:"min_quantity,omitempty"`
	Add         []CallItem `msg:"add,omitempty"`
	Remove      []CallItem `msg:"remove,omitempty"`
	IfState     string     `msg:"if_state,omitempty"`
	Reference   string     `msg:"reference,omitempty"`
	Channel     string     `msg:"channel,omitempty"`
	Durability  string     `msg:"durability,omitempty"`
}

// CallItem is an element of items, add or remove.
type CallItem struct {
	Pool     string `msg:"pool"`
	Quantity int64  `msg:"quantity"`
}

// Result is one result of a stream. New fields go last.
type Result struct {
	// Index is that of the first of Count consecutive calls that have this result.
	Index, Count int64
	Status       int
	IsSpread     bool
	Load         uint8
	// Node is the leader that decided a forwarded call, or with status 103 the stalled node.
	Node       string
	Replayed   bool
	GrantState string
	// Body is a JSON document. A success has the remaining fields instead, unless its call had NeedsJSONBody.
	Body []byte

	// Pool is a byte slice so that decoding it allocates nothing.
	Pool                          []byte
	Quantity, Remaining, Released int64
	// Outcome and State index OutcomeNames and StateNames.
	Outcome, State     uint8
	ExpiresAtMillis    int64
	Items              []ResultItem
	Reference, Channel string

	// These accompany a Body too.
	GrantVersion    uint64
	HasGrantVersion bool
}

// ResultItem is a grant's part of one pool.
type ResultItem struct {
	Pool                string
	Quantity, Remaining int64
}
