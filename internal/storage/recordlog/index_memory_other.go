//go:build !linux

package recordlog

const populateFlag = 0
