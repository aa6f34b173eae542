# One read, rebuild, deletion or commit blocked an event loop for seconds

Status: fixed

Found by the model testers of the codes, the storage and the limits. Each case has its own file, with its cause, fix and test:

- the [read of a strided coded record](strided-coded-read-blocks-servers.md);
- a [coded rebuild](coded-transfer-blocks-sources.md) of chunks with thousands of records;
- a [deletion in a long history](deletion-in-long-history-blocks-servers.md), of which [shorter steps](long-history-has-long-steps.md) remain;
- a [commit with thousands of retained epochs](../coordinators/retained-epochs-slow-the-leader.md).
