# Two tests could get the same ports

**Found by** a run of the upgrade tests beside other work: a restarted node got `address already in use`.

**Cause.** Not traced. The likely one is that `FindFreePorts` drew a random range that was free at that moment, which includes the ports of a test whose nodes are stopped. That test restarts its cluster 19 times.

**Fix.** The caller holds the UDP ports of the same numbers until its context ends. They are locks between processes, and an exit frees them.

**Test.** `TestPortsOfStoppedClustersStayReserved` failed before.

**Review.** Another model saw the test fail without the locks, and pass ten times with them. The product opens no other UDP socket. A benchmark keeps its reservation only until its cluster has started.
