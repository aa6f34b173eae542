# One user's pins or epoch number blocked the writer

Status: fixed

The model tester `guards` found the first two. The third was a contradiction in the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 262,144 pins of a read-only user prevented every takeover and read. | All credentials shared one limit. | Further pins are reserved for credentials that hold few, and for takeovers. | `StateMachineTest.PinsOfOneCredentialBlockNeitherOthersNorATakeover` |
| After an abort of epoch 2^63 − 1, no writer got a valid number. | Every join raised `next_epoch` for good. | A number that skips more than half of the remaining ones raises it only while it is open, or by committing. | `StateMachineTest.AbortOfAVeryHighEpochLeavesTheLowerNumbers` |
| A read-only user's pin aborted the model's checkpoints with `quota_exceeded`. | `used_bytes` counted every pinned epoch. | It omits data that only such pins retain. The space forecast still limits them. | `test_pins_of_a_read_only_credential_use_no_quota` |

**Cost.** A container can exceed its quota by what read-only users pin. `used_bytes` errs low if an older named snapshot shares that data.

**Limits.** Pins and aborts from before the upgrade keep their effect. In a container that is already blocked, only explicit epoch numbers work.
