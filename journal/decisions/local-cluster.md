# Starting and finding the processes of a local cluster

`cluster up` must restart exactly the nodes that are not running, at their old addresses, and tests call it right after a SIGKILL.

| Problem | Rejected | Chosen |
|---|---|---|
| A stored PID may belong to another process. | `kill(pid, 0)`, which also reports zombies as running | The PID, start time and boot ID, compared after opening a pidfd |
| A killed process holds its port and lock until its disk operations end. | Treating it as running (it is not restarted) or as stopped (its successor cannot start) | Waiting for its exit if SIGKILL is pending |
| A stopped node's port must stay free. | Binding port 0, which returns a port that outgoing connections also use | A random port below 16000. A limit of 32768 failed on hosts whose ephemeral range begins lower. |
| Concurrent tests must not choose the port of each other's stopped nodes. | Checking only that the TCP port is free | Holding the UDP port with the same number for as long as the test runs |
| The command returns when writes are possible. | Writing a probe file, which is visible and tests one log group of eight | The same report as `status`: every group has a majority and a leader |

After a restart it waits up to 10 s more for full redundancy, because a caller's next step is often to stop another node. It does not wait indefinitely, because copying a wiped disk can take hours.
