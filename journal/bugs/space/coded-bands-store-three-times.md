# A coded checkpoint of latitude bands stored three bytes per byte

Status: fixed

- **Found by** the model tester of the codes.
- **Symptom:** ranks that wrote 8, 4, 2 or 1 rows of all levels stored 1.27, 1.54, 2.07 and 3.09 bytes per byte with 8+2.
- **Cause:** one row belonged to the same fragment on every level, and parity is as long as the longest fragment.
- **Fix:** new arrays have [rotated cells](../../design/rotated-cells.md). Earlier arrays keep their grid.
- **Tests:** `RotatedCellsTest`, and `CellGrid.RotatedCellsGiveEveryLargeBoxTheGainOfTheCode`.
- **Limit:** smaller records pay more for their index entries. The earlier expected failure wrote one row of 32 levels, and its servers still receive 1.41 bytes per byte.
