# HAProxy does not repeat a batch of over 125,000 bytes (open)

**Found by** a model that read the documented limits.

**Symptom.** If its node dies, such a batch gets `502` or a closed connection. Nothing is lost, and the Go client and the proxy repeat it.

**Cause.** HAProxy repeats only a request that fits in one buffer, and `tune.bufsize` is global.

**Tried, and rejected.** A buffer for the largest body. HAProxy 2.6 then keeps a whole buffer for every pending request. With 1,000 two-byte requests
waiting at a silent backend, it had 1,085 MB resident, against 159 MB. At the file's 8,000 connections that would be over 8 GB, which one paused node
can cause during an on-sale. A balancer that runs out of memory is worse than a `502` that is safe to retry.

A second attempt sent 5,000 grants from 500 callers to real nodes, and then again with one node paused. The large buffer took 2.6 times as long, and 946 MB against 163 MB.
`tune.buffers.limit 256` held that to 409 MB, but 280 callers then failed without any fault.

**Test.** `TestKnownBugHAProxyDoesNotRepeatTheLargestBatches` is an expected failure.
Its first version sent ten batches of 1 MiB, and passed by chance in 1 of 16 runs on a busy machine, which would have failed CI. It now sends thirty each of 256 KiB and 1 MiB, and a fix must pass five trials.
