# `node recover` continued from a replaced seed

**Found by** an independent test of the operator's tools.

**Symptom.** The only running seed had been down while another node replaced it. The recovery continued from the seed, and the real survivor discarded its newer replicas.

**Cause.** The seed's map lacked the survivor, and only a root leader announced itself.

**Fix.** A root replica without a leader contacts the seeds and all log nodes every second, and they fetch its map. The command waits for that before it reads any map.

**Tests.** `a_recovery_finds_a_survivor_that_the_only_running_seed_does_not_know`.

**Cost.** `node recover` takes 8 s longer.

**Limit.** Nobody can know of a survivor that is down or cut off during the recovery. The manual therefore requires all other nodes to run.
