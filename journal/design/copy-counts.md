# What a copy count covers

Release 0.9.0 [counted only an epoch's own writes](../bugs/replication/copy-count-ignores-earlier-epochs.md), and knew nothing of the
copies that an immediate epoch got after its commit.

## `min_copy_count`

| Option | Verdict |
|---|---|
| remember the count of each group's last commit | misses the catch-up, and a disk that is lost later |
| seal all groups in every commit | exact, but a one-key commit would involve every server |
| the leader checks the unwritten groups against the servers' reports | chosen: no message, and one pass over the container's groups in memory |

A member that is down, or has not yet reported to a new leader, is no copy, so the count can be 2 although three disks hold the data.
It is never below 2. The leader cannot tell a silent copy from a lost one, every write had two at its own commit, and programs test
for that minimum. A loss since then shows in `cluster status`.

## The last epoch with all copies

Taking the newest retained epoch whose commit had three copies looked sufficient. At full size, though, most checkpoints commit with two
and get the third seconds later, and once a server is down its reports are gone. So the log records `replicated_through` in both modes,
at the price of one more small entry after a commit with two copies. An immediate container does not retain that epoch, since its
space forecast has no room for one.

## Health

`healthy` says that nobody must act, and `--check` that all copies exist too. A catch-up is routine only if the server has been up since
the epoch opened, lacks only the last write of each group, and is within ten times the epoch's duration. That factor is a judgement: on 400
servers, one had fetched 85 of 140 MB after 15 s, with checkpoints of 10 to 17 s. A server that restarts is degraded as before, and a rolling
restart still waits for a routine catch-up. Under back-to-back deferred epochs, `--check` may never succeed, which is true.
