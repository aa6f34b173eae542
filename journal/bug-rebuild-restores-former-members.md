# `rebuild-log` restored a group's former members

- **Found by** the model tester `log`.
- **Symptoms:** without `--force`, the rebuilt log lacked a confirmed commit, or made the group's current members delete all its copies.
- **Cause:** the entry came from the newest record that listed the group, here that of a server that had been down. Former members
  counted as present, although their newer records omit the group.
- **Fix:** such a record proves the entry obsolete. The rebuild then fails if one listed member remains, and otherwise counts every absent
  server as a possible member. After `--force`, those servers refuse the log instead of dropping replicas. So do the absent servers if
  two members are missing and the map has changed since the entry.
- **Cost:** a rebuild can need more servers, and a server that returns after `--force` can stop the cluster.
- **Tests:** `MovedGroupTest.RebuildDoesNotRestoreTheFormerMembers`, `InventoryTest.ServerThatMayBeAnUnknownMemberRefusesTheRebuiltLog`.
