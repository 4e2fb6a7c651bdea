# A bootstrap through the API created a second cluster

**Found by** a model that reproduced the documented losses on real processes. [The first fix](bug-second-bootstrap.md) had left it open.

**Symptom.** Every node rebooted without its volume. A provisioning job repeated `POST /v1/cluster/bootstrap` and the pool's creation, and 91 of 90 units were sold.

**Cause.** Only the command read the file `bootstrapped`.

**Fix.** A node reads it too, beside its own configuration, and then creates only added shards. `copy_files` distributes it. That also stops a command that runs elsewhere.

| Rejected | Why |
| --- | --- |
| A single-use token from `init` | A node on an empty directory cannot know that a token has been used, and a job that repeats the call would repeat its token. It would also break the documented call |
| The node writes the record itself | The shipped unit and container mount the configuration read-only, which protects the tokens. [A later fix](bug-second-bootstrap-without-a-record.md) gives it one writable subdirectory |

**Not covered.** If the node that gets the call has no record and every disk is empty, the cluster equals a new one in every byte that a node can read.

**Test.** `TestBootstrapCreatesTheShardsOnce` runs the command without its record, against a node that has one.
