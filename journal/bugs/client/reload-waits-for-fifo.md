# SIGHUP blocked a node whose configuration was a FIFO

**Found by** an independent test of the fix for configurations from pipes, as a lead. The search for the same mistake found the gateway.

**Symptom.** After SIGHUP, the node ignored SIGTERM. A gateway whose certificate or key was a FIFO also accepted no connection.

**Cause.** The reload opened the FIFO on the thread that handles signals, and waited for a writer. Clients, including mounts, already refused a pipe.

**Fix.** All reloads share that check, log an error and keep their configuration.

**Tests.** `a_node_with_its_configuration_from_a_fifo_stops_after_a_reload` and `test_gateway_with_a_certificate_from_a_fifo_survives_a_reload`.

**Cost.** A program that writes to the FIFO again can no longer supply a reload.
