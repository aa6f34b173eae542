# An empty Fortran section beyond its array stopped the program

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** `selection is out of bounds` on ranks whose tile had no rows.

**Cause.** The Fortran check accepts any `start` for a count of 0, and the C++ check does not.

**Fix.** Fortran passes a `start` of 0 in an empty dimension.

**Cost.** None.

**Test.** `test_empty_fortran_section_may_start_beyond_the_array` in `bindings/tests/test_c_fortran.py`.
