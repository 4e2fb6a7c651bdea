package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// clockTicksPerSecond is USER_HZ, the unit of the CPU times in /proc.
const clockTicksPerSecond = 100

// MachineTime is how a machine's cores spent an interval, in core-seconds.
type MachineTime struct {
	// Busy, DiskWait, Withheld and Idle add up to the whole.
	Busy, DiskWait, Withheld, Idle float64
	// NodeUser, NodeSystem and Generator are parts of Busy.
	NodeUser, NodeSystem, Generator float64
	// RunQueue is the time for which threads of nodes and generators waited for a core.
	RunQueue float64
	// Seconds is the length of the interval.
	Seconds float64
}

func (total *MachineTime) add(other *MachineTime) {
	*total = MachineTime{
		total.Busy + other.Busy, total.DiskWait + other.DiskWait, total.Withheld + other.Withheld, total.Idle + other.Idle,
		total.NodeUser + other.NodeUser, total.NodeSystem + other.NodeSystem, total.Generator + other.Generator,
		total.RunQueue + other.RunQueue, total.Seconds + other.Seconds,
	}
}

// Machine holds the samples of one machine.
type Machine struct {
	Name string
	// Nodes names the nodes that ran on it.
	Nodes []string
	// Seconds is indexed by the second of the run.
	Seconds []MachineTime
}

// watchedProcess is a node, or a load generator if nodeName is "".
type watchedProcess struct {
	pid      int
	nodeName string
}

// taskKey identifies a process or one of its threads, although ids are reused.
type taskKey struct {
	id           int
	processStart uint64
}

type processTime struct {
	userTicks, systemTicks uint
	isNode                 bool
}

// machineReading holds cumulative counters.
type machineReading struct {
	time  time.Time
	cores map[int64]procfs.CPUStat
	// allowedCores are those on which the sampler or a watched process may run.
	allowedCores        unix.CPUSet
	processes           map[taskKey]processTime
	runQueueNanoseconds map[taskKey]uint64
}

func readMachine(processes []watchedProcess) (*machineReading, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return nil, err
	}
	reading := &machineReading{time: time.Now(), cores: stat.CPU, processes: map[taskKey]processTime{}, runQueueNanoseconds: map[taskKey]uint64{}}
	for _, process := range processes {
		_ = reading.addProcess(fileSystem, process) // A process that has exited uses no time.
	}
	return reading, reading.addAllowedCores(os.Getpid())
}

func (reading *machineReading) addAllowedCores(pid int) error {
	var cores unix.CPUSet
	err := unix.SchedGetaffinity(pid, &cores)
	for index := range cores {
		reading.allowedCores[index] |= cores[index]
	}
	return err
}

func (reading *machineReading) addProcess(fileSystem procfs.FS, watched watchedProcess) error {
	process, err := fileSystem.Proc(watched.pid)
	if err != nil {
		return err
	}
	stat, err := process.Stat()
	if err != nil {
		return err
	}
	reading.processes[taskKey{watched.pid, stat.Starttime}] = processTime{stat.UTime, stat.STime, watched.nodeName != ""}
	threads, err := fileSystem.AllThreads(watched.pid)
	for _, thread := range threads {
		if schedstat, err := thread.Schedstat(); err == nil {
			reading.runQueueNanoseconds[taskKey{thread.PID, stat.Starttime}] = schedstat.WaitingNanoseconds
		}
	}
	return errors.Join(err, reading.addAllowedCores(watched.pid))
}

// subtract returns the time since previous. A process that previous lacks counts from its start.
func (reading *machineReading) subtract(previous *machineReading) MachineTime {
	interval := MachineTime{Seconds: reading.time.Sub(previous.time).Seconds()}
	getBusy := func(core procfs.CPUStat) float64 {
		return core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
	}
	for index, core := range reading.cores {
		if before, found := previous.cores[index]; found && reading.allowedCores.IsSet(int(index)) {
			interval.Busy += getBusy(core) - getBusy(before)
			interval.DiskWait += core.Iowait - before.Iowait
			interval.Withheld += core.Steal - before.Steal
			interval.Idle += core.Idle - before.Idle
		}
	}
	for key, process := range reading.processes {
		before := previous.processes[key]
		user, system := float64(process.userTicks-before.userTicks)/clockTicksPerSecond, float64(process.systemTicks-before.systemTicks)/clockTicksPerSecond
		if process.isNode {
			interval.NodeUser += user
			interval.NodeSystem += system
		} else {
			interval.Generator += user + system
		}
	}
	for key, nanoseconds := range reading.runQueueNanoseconds {
		interval.RunQueue += time.Duration(nanoseconds - previous.runQueueNanoseconds[key]).Seconds()
	}
	return interval
}

// sampleMachine reads this machine's counters at every second from start, until ctx ends. After an error it returns the samples so far.
func sampleMachine(ctx context.Context, name string, start time.Time, listProcesses func() ([]watchedProcess, error)) (Machine, error) {
	machine := Machine{Name: name}
	var previous *machineReading
	for isRunning := sleepFor(ctx, time.Until(start)); isRunning || previous != nil; {
		processes, err := listProcesses()
		if err != nil {
			return machine, err
		}
		current, err := readMachine(processes)
		if err != nil {
			return machine, err
		}
		for _, process := range processes {
			if process.nodeName != "" && !slices.Contains(machine.Nodes, process.nodeName) {
				machine.Nodes = append(machine.Nodes, process.nodeName)
			}
		}
		if previous != nil {
			// A sampler that was late or stalled leaves the skipped seconds empty.
			emptyCount := max(int(previous.time.Sub(start)/time.Second)-len(machine.Seconds), 0)
			machine.Seconds = append(append(machine.Seconds, make([]MachineTime, emptyCount)...), current.subtract(previous))
		}
		if !isRunning {
			break
		}
		previous = current
		isRunning = sleepFor(ctx, time.Second-time.Since(start)%time.Second)
	}
	return machine, nil
}

// listLocalProcesses returns this process, and the nodes of a dev cluster.
func (cluster *Cluster) listLocalProcesses() ([]watchedProcess, error) {
	processes := []watchedProcess{{pid: os.Getpid()}}
	if cluster.Directory == "" {
		return processes, nil
	}
	manifest, err := devcluster.ReadManifest(cluster.Directory)
	for _, site := range manifest.Sites {
		for _, node := range site.Nodes {
			if node.Running {
				processes = append(processes, watchedProcess{node.PID, node.Name})
			}
		}
	}
	return processes, err
}

// readPIDFiles returns a process for each file NAME.pid in directory. It is a load generator unless NAME is a node's.
func (cluster *Cluster) readPIDFiles(directory string) (processes []watchedProcess, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name, isPIDFile := strings.CutSuffix(entry.Name(), ".pid")
		if !isPIDFile {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		content, err := os.ReadFile(path)
		if errors.Is(err, os.ErrNotExist) || err == nil && len(content) == 0 {
			continue // A restart is replacing the file.
		} else if err != nil {
			return nil, err
		}
		pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
		if err != nil || pid <= 0 {
			return nil, fmt.Errorf("%s has content=%.40q, expected a process id", path, content)
		}
		if _, isNode := cluster.Cluster.FindNode(name); !isNode {
			name = ""
		}
		processes = append(processes, watchedProcess{pid, name})
	}
	return processes, err
}

// SampleMachine returns a record of how this machine and the processes of pidDirectory spent each second from run.Start.
// It ends with ctx, or when the parts stop waiting for responses. After an error the record has the samples so far.
func (run *Run) SampleMachine(ctx context.Context, name, pidDirectory string) (*Record, error) {
	listProcesses := func() ([]watchedProcess, error) { return run.Cluster.readPIDFiles(pidDirectory) }
	if _, err := listProcesses(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, run.Start.Add(run.getStopTime()))
	defer cancel()
	record := run.newRecord()
	machine, err := sampleMachine(ctx, name, run.Start, listProcesses)
	record.Start, record.Machines = run.Start, []Machine{machine}
	return record, err
}

// sampleOwnMachine samples the machine of a run that is not split. A failure only shortens the samples.
func (run *Run) sampleOwnMachine(ctx context.Context, start time.Time) Machine {
	name, _ := os.Hostname() // The name is only a label.
	machine, err := sampleMachine(ctx, name, start, run.Cluster.listLocalProcesses)
	if err != nil {
		run.Observer.ReportEvent("sampling this machine's time failed: " + err.Error())
	}
	return machine
}
