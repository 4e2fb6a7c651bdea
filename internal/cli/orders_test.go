package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestOrders(t *testing.T) {
	url := startRemoteCluster(t).GetManifest().Sites[0].Nodes[0].URL
	t.Run("commands", func(t *testing.T) {
		runRemoteSteps(t, []remoteStep{
			{"pool create hall 4", 0, ""},
			{"pool create front 3 --parent hall", 0, ""},
			{"pool create a=b 3 --parent hall", 0, ""},
			{"pool get front", 0, "PARENT"},
			{"grant create none 5 --or front --or a=b --min-quantity 4", exitRefused, "sold_out"},
			{"grant create none 5 --or front --or a=b --min-quantity 3 --id order", 0, "order front 3 granted confirmed 3"},
			{"grant create a=b 2", exitRefused, "sold_out in pool=hall"},
			{"grant create front 1 a=b 1 --or hall", exitFailure, "--or takes"},
			{"grant create front 1 --min-quantity 0", exitFailure, "--min-quantity=0"},
			{"grant amend order --add a=b=3 --remove front=2", 0, "order a=b 3 granted confirmed 3 - order front 3 granted confirmed 1"},
			{"grant amend order --add front", exitFailure, "must be POOL=QUANTITY"},
			{"grant amend order --remove front=1 --if-state held", exitRefused, "confirmed"},
			{"pool close hall", 0, ""},
			{"pool open front --id again", 0, "again front true false"},
			{"pool open front --id again", 0, "again front true true"},
			{"pool get front --json", 0, `"open":false,"closed_ancestor":"hall"`},
			{"pool export hall", 0, "order hall 6 granted confirmed 4"},
			{"pool delete hall --force", exitRefused, "pool_in_use in pool=a=b"},
		})
	})
	t.Run("HTTP", func(t *testing.T) { checkOrdersOverHTTP(t, url) })
	t.Run("largest choice", func(t *testing.T) { checkLargestChoice(t, url) })
	t.Run("import", checkImportOfParents)
}

func checkOrdersOverHTTP(t *testing.T, url string) {
	const choice = `{"id":"g","any_of":["x","stalls","circle"],"quantity":3,"min_quantity":2,"ttl_ms":60000}`
	const amend, exchange = "POST /v1/grants/g/amendments", `{"id":"a","add":[{"pool":"circle","quantity":2}],"remove":[{"pool":"stalls","quantity":2}]}`
	runHTTPSteps(t, url, []httpStep{
		{"PUT /v1/pools/stalls", `{"limit":2,"parent":"venue"}`, 404, `"pool":"venue"`, ""},
		{"PUT /v1/pools/venue", `{"limit":2,"parent":"venue"}`, 400, "parent=", ""},
		{"PUT /v1/pools/venue", `{"limit":2,"parent":""}`, 400, "parent", ""},
		{"PUT /v1/pools/venue", `{"limit":2,"parent":null}`, 201, "", ""},
		{"PUT /v1/pools/stalls", `{"limit":2,"parent":"venue"}`, 201, `{"name":"stalls","limit":2,"parent":"venue"}`, ""},
		{"PUT /v1/pools/stalls", `{"limit":2,"parent":"venue"}`, 200, "", ""},
		{"PUT /v1/pools/stalls", `{"limit":2}`, 409, "pool_exists", ""},
		{"PUT /v1/pools/circle", `{"limit":2,"parent":"venue"}`, 201, "", ""},
		{"PUT /v1/pools/row", `{"limit":2,"parent":"circle"}`, 201, "", ""},
		{"PUT /v1/pools/seat", `{"limit":1,"parent":"row"}`, 400, "field parent", ""},
		{"POST /v1/grants", `{"id":"g","any_of":[],"quantity":1}`, 400, "any_of=[] must be", ""},
		{"POST /v1/grants", `{"id":"g","any_of":["a",1],"quantity":1}`, 400, "any_of[1]: ", ""},
		{"POST /v1/grants", `{"id":"g","any_of":["a",null],"quantity":1}`, 400, "any_of[1]: ", ""},
		{"POST /v1/grants", `{"id":"g","any_of":["a","a"],"quantity":1}`, 400, "any_of lists", ""},
		{"POST /v1/grants", `{"id":"g","any_of":["a"],"pool":"a","quantity":1}`, 400, "any_of excludes", ""},
		{"POST /v1/grants", `{"id":"g","pool":"a","quantity":2,"min_quantity":3}`, 400, "min_quantity=3 must be an integer from 1 to 2", ""},
		{"POST /v1/grants", `{"id":"g","items":[{"pool":"a","quantity":2}],"min_quantity":1}`, 400, "min_quantity", ""},
		{"POST /v1/grants", choice, 201, `{"id":"g","pool":"stalls","quantity":2,"outcome":"granted","expires_at"`, ""},
		{"GET /v1/grants/g", "", 200, `{"id":"g","pool":"stalls","quantity":2,"outcome":"granted","state":"held","remaining":2,`, ""},
		{"POST /v1/grants", `{"id":"late","pool":"circle","quantity":1}`, 409, `"pool":"venue"`, ""},
		{"POST /v1/grants/g/releases", `{"pool":"venue"}`, 400, "is not a pool of the grant", ""},
		{amend, `{"id":"a","add":[],"remove":null}`, 400, "add and remove", ""},
		{amend, `{"add":[{"pool":"circle","quantity":1}]}`, 400, "field id is required", ""},
		{amend, `{"id":"a","remove":[{"pool":"stalls","quantity":-1}]}`, 400, "remove[0]: quantity=-1", ""},
		{amend, `{"id":"a","add":[{"pool":"row","quantity":1}],"remove":[{"pool":"row","quantity":1}]}`, 400, "more than once", ""},
		{amend, `{"id":"a","add":[{"pool":"row","quantity":1}],"if_state":"expired"}`, 400, "if_state=", ""},
		{amend, `{"id":"b","add":[{"pool":"row","quantity":1}]}`, 409, `"pool":"venue"`, ""},
		{amend, `{"id":"c","add":[{"pool":"row","quantity":1}],"if_state":"confirmed"}`, 409, `"code":"held"`, ""},
		{amend, `{"id":"d","remove":[{"pool":"stalls","quantity":3}]}`, 422, "release_exceeds_grant", ""},
		{amend, exchange, 200, `"state":"held","items":[{"pool":"circle","quantity":2,"remaining":2},{"pool":"stalls","quantity":2,"remaining":0}]`, ""},
		{"POST /v1/grants/g/confirm", "", 200, `"items":[`, ""},
		{amend, exchange, 200, "", "confirmed"},
		{"POST /v1/grants", choice, 201, "", "confirmed"},
		{"POST /v1/batch", `{"requests":[{"op":"amend","grant_id":"g","id":"e","remove":[{"pool":"circle","quantity":2}]}]}`, 200, `"state":"released"`, ""},
		{"GET /v1/pools/venue/grants", "", 200, `{"id":"g","pool":"venue","quantity":4,"outcome":"granted","state":"released","remaining":0,"items":[{"pool":"circle"`, ""},
	})
	runRemoteSteps(t, []remoteStep{{"events", 0, `"pool":"stalls","quantity":-2,"grant_id":"g","id":"a"`}, {"events", 0, `"pool":"row","quantity":2,"parent":"circle"`}})
}

// checkLargestChoice uses the longest names, of which only the last exists. A lower MinQuantity would make its result depend on the time of a fetch.
func checkLargestChoice(t *testing.T, url string) {
	connection, err := client.Connect(t.Context(), client.Config{Endpoints: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	request := client.GrantRequest{ID: strings.Repeat(`"`, 255), Reference: strings.Repeat(`"`, 255), Quantity: protocol.MaxUnits, MinQuantity: 7}
	for index := range protocol.MaxChoices {
		request.AnyOf = append(request.AnyOf, fmt.Sprintf("%s%0193d", request.ID[:62], index))
	}
	expected := request.AnyOf[protocol.MaxChoices-1]
	runRemoteSteps(t, []remoteStep{{"pool create " + expected + " 7", 0, ""}})
	if grant, err := connection.Grant(t.Context(), request); err != nil || grant.Pool != expected || grant.Remaining != 7 {
		t.Errorf("got grant=%+v and err=%v, expected 7 units of the last pool", grant, err)
	}
	request.AnyOf[0] = request.ID
	if _, err := connection.Grant(t.Context(), request); !errors.Is(err, client.ErrInvalidRequest) || !strings.Contains(err.Error(), "any_of") {
		t.Errorf("got err=%v, expected a refusal of any_of for its size", err)
	}
}

func checkImportOfParents(t *testing.T) {
	longtest.SkipByDefault(t)
	makeImport := func(rows string) string {
		path := filepath.Join(t.TempDir(), "pools.csv")
		if err := os.WriteFile(path, []byte("name,limit,parent\n"+rows), 0o600); err != nil {
			t.Fatal(err)
		}
		return "pool import " + path
	}
	runRemoteSteps(t, []remoteStep{
		{makeImport("m,1,n\nn,1,m\no,1,p"), exitFailure, `line 3: parent="m" makes a cycle, or more than 3 levels line 4: parent="p" is neither`},
		{makeImport("m,5,n\nn,9,o\no,2,"), 0, "CREATED EXISTING 3 0"},
		{"grant create m 3", exitRefused, "sold_out in pool=o"},
		{makeImport("q,1,n\nm,5,"), exitRefused, `has parent="n"`},
	})
}
