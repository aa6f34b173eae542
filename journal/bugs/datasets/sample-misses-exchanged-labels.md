# An exchange of a few labels in a large uncommitted coordinate is not detected

Status: open

Found while [the log of an epoch's arrays](array-log-breaks-plain-use.md) was corrected.

**Symptom.** An undecided epoch writes a coordinate beyond its budget of 16 MiB, and then a dataset in which only a few of those labels have changed places. It commits, and relabels the other arrays.

**Cause.** The [log](../../design/coordinate-log.md) has only a sample of such an array.

**What was tried.** Refusing every such dataset refused ordinary ones with an unchanged coordinate. A copy or a digest of every array would slow all large writes of one writer.

**Test.** `test_exchange_of_two_labels_of_a_large_uncommitted_coordinate_is_refused` in `bindings/tests/test_array_log.py`.
