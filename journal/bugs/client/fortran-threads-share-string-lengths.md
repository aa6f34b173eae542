# Fortran threads received each other's string lengths

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** With 8 OpenMP threads, about one `reader%get` in 10,000 returned an empty, truncated or overlong value
with status OK.

**Cause.** gfortran keeps the length of a deferred-length function result in a static variable of the caller, even with
`-frecursive`. The library had such a variable at each call of five functions, and every program that called
`epochstore_get_error_message()` had one too.

**Fix.** All five have a result length that is a specification expression, which the caller computes on its stack.

**Cost.** Programs must be recompiled against the new module; their source is unchanged.

**Test.** `test_fortran_calls_keep_no_string_length_in_a_static_variable` in `bindings/tests/test_c_fortran.py` checks
the symbols of the library and of a calling program.
