# Cluster formation and node identity

## Problem

An empty data directory means either "new cluster" or "wiped disk". If a wiped node takes the first
meaning, it votes with an empty log, and acknowledged writes can be lost.

## Options

| Option | Why not, or why |
|---|---|
| A `--bootstrap` flag or key | It stays in the unit file, and is wrong after the first wipe |
| A separate `bootstrap` command | Safe, but one more step, and `init` runs before the machines do |
| Node IDs in the configuration | A wiped node would return as the same voter |
| **Random IDs, and unanimous seeds** | Chosen. The first seed forms the cluster only if every seed says that it has never seen one. It costs the requirement that all seeds run once, so `init` picks at most 32 of each role |

## Cases that changed the design

- **The coordinator is wiped while its record is in transit.** A seed could say "never formed" to
  the successor, and then adopt the old record. A seed therefore discards any record that it asked
  for before its last denial.
- **A disk is rolled back to before it created its replicas.** It looks like a founder again.
  Keeping the ID in memory until formation would prevent that, but then a power loss during
  formation leaves a majority of dead founders. Instead, founders pass the same check as a
  restarted replica.
- **A delayed heartbeat from a wiped identity** would displace its own successor. The root reads
  the owner of the name, probes the address, and commits only if the owner is unchanged.
- **A replaced identity returns.** Restarting the services within the process could race with disk
  writes still in flight, so the process discards its identity and executes itself again.
- **All seeds start without their disks**, for example after a mistake in `fstab`. They form a
  second cluster with the same cluster ID. An original disk that came back could adopt that
  cluster's map and delete its replicas. Each formation therefore has a random ID, which maps and
  directory labels carry, and a seed with any labelled disk refuses to form a cluster.
- **The last remaining seed is wiped.** The simulator found a node that waited forever for seeds
  that had been removed. The root leader now announces itself at the addresses of absent nodes.

`formation_survives_a_power_loss_or_a_wipe_at_any_time` covers 48 timings of these faults.
