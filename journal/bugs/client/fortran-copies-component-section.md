# gfortran copies a component section, which can overflow the stack

Status: limit

Found by the model tester of the users. With `-Ofast`, `call writer%write(cells%salinity)` for 16 MB ended with SIGSEGV, although the manual said that no section is copied.

**Cause.** The caller's compiler packs a component of an array of structures into a temporary, and `-Ofast` puts that on the stack. The library is not running yet.

**Attempts.** These dummy arguments were compiled with gfortran 12.2 and `-Warray-temporaries`:

| Dummy argument | Result |
|---|---|
| assumed rank or assumed shape, also with `target`, `asynchronous`, `volatile` or `type(*)` | a temporary |
| the same in a `bind(c)` procedure | no warning, but a type-bound procedure has a polymorphic argument, and cannot be `bind(c)` |
| `pointer, intent(in)` | no temporary, but every caller's array must be a `target`, which existing programs lack |
| `class(*)` | wrong values: the component `[10, 20, 30]` arrived as `[1, 10, 2]` |

The manual now names this case, and advises passing a large component level by level.
