# `loss accept` failed directly after the status had reported the loss

Status: fixed

- **Found by** `test_every_copy_of_an_epoch_is_lost`, on a loaded machine. The cause comes from reading; the failure was not repeated.
- **Symptom:** "the object list of 1 groups is neither readable nor reported as lost".
- **Cause:** the status shows `data_lost` as soon as one group reports it. The command needs the report of every lost group, and asked only once.
- **Fix:** it repeats its survey for up to 10 s while such a group remains.
