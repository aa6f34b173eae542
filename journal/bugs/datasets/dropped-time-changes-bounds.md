# `drop_variables="time"` changed the bounds

Status: fixed

Found by the model tester `encodings`.

**Symptom.** Bounds that inherit the calendar read as 1997-11-06 instead of 2000-01-01. Those without units read as numbers.

**Cause.** The engine dropped the variable before the bounds inherited from it. xarray drops it afterwards.

**Fix.** The engine links times and bounds among all arrays, and copies the units and the calendar of a dropped time.

**Cost.** Opening reads the definition and the attributes of each dropped array. If those are lost, it passes nothing on, so that
dropping it still makes the rest readable.

**Test.** `test_bounds_inherit_from_a_dropped_time` in `bindings/tests/test_time_bounds.py`.
