package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// orderVariant and orderLossVariant have parents, amendments and choices. They have their own tests, because no seed selects them.
var (
	orderVariant = Variant{"orders", func(random *rand.Rand, plan *runPlan) {
		drawElement(random, []func(*rand.Rand, *runPlan){planLeaseRun, planResaleRun, planCartRun, planCompactionRun, planMixedRun})(random, plan)
		addOrders(plan)
	}}
	orderLossVariant = Variant{"order-loss", func(random *rand.Rand, plan *runPlan) {
		planLossRun(random, plan)
		addOrders(plan)
	}}
)

func addOrders(plan *runPlan) {
	plan.hasOrders, plan.omitsConflicts, plan.extraPoolCount = true, true, 3
	plan.maxLimits = append(plan.maxLimits, 60, 400)
}

// drawParent gives most creations an earlier pool as their parent. A repeat may name another.
func (workload *workload) drawParent(creation *protocol.Request) {
	index := slices.Index(workload.pools, creation.Pool)
	if !workload.plan.hasOrders || index == 0 || drawBool(workload.random, 0.2) {
		return
	}
	if creation.Query == nil {
		creation.Query = &protocol.Query{}
	}
	creation.Query.Ancestors = []string{workload.pools[drawLogUniform(workload.random, 1, index)-1]}
}

// submitCreation repeats one whose parent is still being created.
func (workload *workload) submitCreation(creation protocol.Request) {
	workload.simulator.SubmitUntilFinal(workload.drawSite(), creation, func(call *Call) {
		if call.Response.Code == protocol.CodePoolNotFound && workload.simulator.now < workload.endAt && drawBool(workload.random, 0.95) {
			creation.Query = new(*creation.Query) // It is another write in the shop's records.
			workload.simulator.Schedule(maxRetryDelay, func() { workload.submitCreation(creation) })
		}
	})
}

// addChoices makes some grant requests choices.
func (workload *workload) addChoices(request *protocol.Request) {
	random := workload.random
	if !workload.plan.hasOrders || request.Operation != protocol.OperationGrant || request.Cart != nil || !drawBool(random, 0.4) {
		return
	}
	cart := &protocol.Cart{Items: request.ListItems(), MinQuantity: drawElement(random, []int64{1, request.Quantity, drawUniform(random, 1, request.Quantity)})}
	for range drawUniform(random, 0, 6) {
		item := protocol.Item{Pool: drawElement(random, append(slices.Clip(workload.pools), "absent")), Quantity: request.Quantity}
		if !slices.Contains(cart.Items, item) {
			cart.Items = append(cart.Items, item)
		}
	}
	request.Quantity, request.Cart = 0, cart
}

// sendAmendment removes from the pools that a grant has named, and adds to any. Some of its ids repeat.
func (workload *workload) sendAmendment() {
	random, claim := workload.random, workload.drawClaim(false)
	items := slices.Clone(workload.simulator.listKnownItems(claim))
	random.Shuffle(len(items), func(left, right int) { items[left], items[right] = items[right], items[left] })
	items = items[:drawUniform(random, 0, min(len(items), 2))]
	for index := range items {
		items[index].Quantity = -drawLogUniform(random, 1, min(max(items[index].Quantity, 1), 4))
	}
	for range drawUniform(random, 1-min(len(items), 1), 2) {
		items = append(items, protocol.Item{Pool: drawElement(random, workload.pools), Quantity: drawUniform[int64](random, 1, 2)})
	}
	slices.SortStableFunc(items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
	request := protocol.Request{Operation: protocol.OperationAmend, ID: claim.ID, ReleaseID: fmt.Sprint("amendment-", random.IntN(20)), Cart: &protocol.Cart{
		Items:         slices.CompactFunc(items, func(left, right protocol.Item) bool { return left.Pool == right.Pool }),
		RequiredState: drawElement(random, []protocol.State{0, 0, 0, 0, protocol.StateHeld, protocol.StateConfirmed}),
	}}
	workload.sendRequest(workload.simulator.drawSite(), request, func(*Call) {
		if drawBool(random, 0.3) {
			workload.sendRequest(workload.simulator.drawSite(), request, nil)
		}
	})
}

// listKnownItems returns the items of the latest response that has described a grant, or else those of its request.
func (simulator *Simulator) listKnownItems(claim protocol.Request) []protocol.Item {
	if grant, found := simulator.recorder.knownGrants[claim.ID]; found {
		return listGrantItems(&grant)
	}
	return claim.ListItems()
}

func listGrantItems(grant *protocol.Grant) []protocol.Item {
	if grant.Cart != nil {
		return grant.Cart.Items
	}
	return []protocol.Item{{Pool: grant.Pool, Quantity: grant.Quantity, Remaining: grant.Remaining}}
}
