package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

func drawBool(random *rand.Rand, probability float64) bool {
	return probability > 0 && random.Float64() < probability
}

// drawUniform returns a value in [low, high].
func drawUniform[Number ~int | ~int64](random *rand.Rand, low, high Number) Number {
	return low + Number(random.Int64N(int64(high-low)+1))
}

// drawLogUniform returns a value in [low, high], with every order of magnitude equally likely.
func drawLogUniform[Number ~int | ~int64](random *rand.Rand, low, high Number) Number {
	return min(high, Number(float64(low)*math.Pow(float64(high+1)/float64(low), random.Float64())))
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// choice is one action of a weighted random choice.
type choice struct {
	weight int
	action func()
}

// drawSwarm returns a random subset of choices with perturbed weights. A run that omits some kinds
// of action reaches states that they would otherwise keep it from.
func drawSwarm(random *rand.Rand, choices []choice) []choice {
	var selected []choice
	for _, candidate := range choices {
		if drawBool(random, 0.6) {
			selected = append(selected, choice{candidate.weight * drawLogUniform(random, 1, 4), candidate.action})
		}
	}
	return selected
}

// runChoice runs one of choices, or nothing if there is none.
func runChoice(random *rand.Rand, choices []choice) {
	totalWeight := 0
	for _, candidate := range choices {
		totalWeight += candidate.weight
	}
	remainingWeight := random.IntN(max(totalWeight, 1))
	for _, candidate := range choices {
		if remainingWeight -= candidate.weight; remainingWeight < 0 {
			candidate.action()
			return
		}
	}
}
