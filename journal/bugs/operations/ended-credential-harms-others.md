# Ended credentials leak pins, fill the limits or block a reader

Status: open

Found by the model testers of the guards and of the control plane. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| A reader whose credential has ended cannot release its pin, which can exhaust another user's quota. | `is_permitted_after_end` omits `release_pin`, `prune_pins` and `end_run`. |
| A brief jump of the leader's clock ends credentials until an operator renews them. | One entry with a later time sets `is_expired`. |
| Revoked and expired credentials count toward the limits for ever. | Only the deletion of a container erases a record. |
| After `key retire`, a reader with an old file blocks for five minutes, and then gets `timeout`. | `ServerLink` turns a refused handshake into `unavailable`. |

**Test.** `test_reader_releases_its_pin_after_its_credential_has_ended` in `tests/system/test_known_issues.py` shows the first case.
