# Clients uploaded to groups that a site's loss could destroy

**Found by** reading, and confirmed by the tests in `site_changes.rs`. Two of them could not read an acknowledged write after the loss of one site.

| Case | What happened |
|---|---|
| Storage nodes per site 2, 1, 1, and the last is declared lost | Its slots went to the first site, so no group spanned sites. Clients then used any group, and two nodes of one site acknowledged a write |
| A node's `site` changes, from 2 + 2 to 1 + 3 | The same fallback |
| A second hall joins, and the old groups are not converted at once | They kept their epochs, so a client with an older map never learned of the mirrors |

**Cause.** Whether uploads needed sites was derived from the groups that existed, so the requirement ended exactly when it could not be met.

| Option | Result |
|---|---|
| Require it whenever storage nodes are in two sites | Not built. The first node of a new hall would stop all uploads |
| Storage nodes check the sites of each upload | Not built. It costs up to 144 lookups per request |
| A flag in the map, set by the first group that spans sites, and cleared when one site remains | Chosen. Setting it begins an epoch in the other groups, as does a change of a node's site |

In the first case, the groups now keep the lost member, and so two copies in two sites. Replacing it would give three copies, but stop all uploads.

## A hall that joined node by node

Its second node converted all coded data to four copies, which is never reversed. Coded groups now wait while only one hall can hold the code, and `status`
says so. A timeout was rejected, because installing a hall can take days. An operator who means to keep the hall small sets `redundancy` to `replicated`.
