# Format version 5

**Problem.** The reconciliation and several fixes of the trash, of directory tags and of sites were written as part of format 4, which was then released without them. They renamed stored fields, added
required ones, changed a digest record and changed what entries do. A node with them could not have loaded a released snapshot with a removed file, and would have diverged in a rolling upgrade.

| Option | Result |
|---|---|
| Restart all nodes at once, as for format 4 | Format 4 promises upgrades node by node, and logs of the release would still replay differently |
| **Keep the released rules below feature level 5** | Chosen |

- A new cluster's founding map has format 5. Otherwise it would follow the old rules until every node has sent a heartbeat.
- The set of former tag paths depends on when a replica was upgraded, and level 5 reads it in `apply`. Each replica therefore rebuilds it at the raise, from the tags and the ended names that both releases keep.
- `released_types_lose_nothing_and_gain_only_optional_fields` compares the schema with that of the release. The existing test only reported a change, and could be told to accept it.
- The fixture `fac6fc10.tar.xz` has sealed data, directory tags, the trash and quotas, in snapshots and in logs.
