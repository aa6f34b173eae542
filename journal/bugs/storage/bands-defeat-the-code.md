# A coded checkpoint of latitude bands stores up to 3.1 bytes per byte

Status: open

Found by the model tester of the codes. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| With 8+2 and one row of all levels per rank, the servers store 3.09 bytes per byte instead of 1.25; with two rows, 2.07. | Cell j belongs to fragment j mod k, and default chunks have a multiple of k rows per level. A band thus fills one fragment, and both parities are as long. |

**Test.** `test_latitude_bands_get_the_gain_of_the_code` in `tests/system/test_known_issues.py` shows it.
