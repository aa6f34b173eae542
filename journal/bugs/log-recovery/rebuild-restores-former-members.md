# `rebuild-log` restored a group's former members

Status: fixed

- **Found by** the model tester `log`.
- **Symptoms:** without `--force`, the rebuilt log lacked a confirmed commit, or made the group's current members delete all its copies.
- **Cause:** the entry came from the newest record that listed the group, here that of a server that had been down. Former members
  counted as present, although their newer records omit the group.
- **Fix:** such a record proves the entry obsolete. The rebuild then fails if one listed member remains, and otherwise counts every absent
  server as a possible member. After `--force`, those servers refuse the log instead of dropping replicas. So do the absent servers if
  two members are missing and the map has changed since the entry.
- **Two gaps,** found by the model tester `recovery`. Two stale members counted as proof, although the third and a new member can commit:
  one absent member now suffices for an undecided item if the absent servers span two failure domains. A second rebuild took the entry from the
  first rebuilt log, and the true members deleted their copies: a server that refused that log now supplies the entry if it holds a further commit.
- **Cost:** a rebuild can need more servers, and a server that returns after `--force` can stop the cluster.
- **Tests:** `MovedGroupTest`, `SingleGroupTest`, `InventoryTest.ServerThatMayBeAnUnknownMemberRefusesTheRebuiltLog`.
