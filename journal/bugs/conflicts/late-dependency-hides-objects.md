# An epoch did not see the objects of a lower one that its rank opened later

Status: fixed

- **Found by** the model tester `dependencies`. Also in 0.6.0.
- **Symptom:** a rank opened epoch 3, then 2, and wrote them in ascending order. Epoch 3 saw an array's old shape, or did not find the array.
- **Cause:** late dependencies were missing from the list that lookups and listings read.
- **Fix:** they are added to it. The list has a mutex, since the loop now changes it while the rank writes.
- **Cost:** a copy of that list per catalog lookup.
- **Test:** `test_epoch_sees_the_objects_of_a_late_dependency` in `bindings/tests/test_epoch_order.py`.
