//go:build !linux

package recordlog

const populateFlag = 0

func adviseHugePages([]byte) {}
