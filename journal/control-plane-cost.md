# What a launch and a commit cost the leader

## The commit on a real leader

Temporary log lines recorded the leader thread's processor time at each step of a commit, with 400 local servers and 20,000 ranks
in 100 processes: `epochstore-bench checkpoint --servers 400 --coordinators 5 --writers 20000 --writer-processes 100
--epoch-bytes 30000000 --readers 0`. Other work loaded the machine, so wall times mean little. Each column is one commit.

| Step, ms of processor time | All directives at once | 16 per loop iteration | **16 only after a decision** |
|---|---|---|---|
| from the last finish, through 400 seal orders and reports, to the decision's proposal | 31 | 57 | 44 |
| from there until the leader's own gateway sends the decision | 52 | 22 | 22 |

The second step waited for 400 directives that announce the commit to the servers, which no writer needs. Spreading every burst
of directives fixed that, but the seal became slower: each iteration then polled and read a few reports, and the last
server got its order later. The first and third columns run the same code in the first step, so 31 to 44 is the noise.
