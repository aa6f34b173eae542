# Where the time of the main job goes

## Questions for separate machines

With three copies, the tails of checkpoints and restarts appeared only on 400 separate machines. On one machine, 8+2 is 2.13 times as fast on 12 servers.

1. Does that gain hold on 400 machines, where a rank's fragments are smaller, and each batch waits for the slowest of ten servers?
2. What do a rack's power loss at the peak and its return cost?
3. What changes with eight servers per machine, which is the real count of 3,200?
