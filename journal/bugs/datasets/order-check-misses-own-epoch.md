# The check of a coordinate's order misses an array that the same epoch has written

Status: open

Found by the model tester of the clients and connectors.

**Symptom.** An epoch writes `lat` and `depth` with `require_array`, and then a dataset with a reversed `lat`. It commits, and `depth` has the new labels.
The same happens with two open epochs, if the later one is written before the earlier one.

**Cause.** An open epoch cannot be read, and only datasets leave a record of their coordinates. The check runs when a dataset is written, against lower epochs.

**What a fix needs.** A copy of every one-dimensional array that an epoch writes, or a refusal of each dataset that repeats such a coordinate, which is ordinary use. Neither was built.
A dataset of only the reversed coordinate has the same effect, but that is the documented way to correct labels.

**Test.** `test_order_of_an_array_of_the_same_epoch_is_checked` and `test_order_of_a_later_open_epoch_is_checked` in `bindings/tests/test_coordinate_changes.py`.
