# A repeated export completed an archive that another of its processes had found damaged

Status: fixed

- **Found by** the model tester `custodians`.
- **Symptom:** a chunk of a complete archive was damaged without a new size or time. Rank 1 of a repeated export removed `zarr.json`, and
  was killed in its repair. Rank 0 published `zarr.json` again, and `import` refused the archive.
- **Cause:** in the repeated export of a complete archive, each process trusts the file versions of the other shares. Nothing recorded the find.
- **Fix:** a process creates a marker file before it removes `zarr.json`, and deletes it after the repair. A process repairs the marked tasks
  before it publishes. It lists the markers again afterwards, and if there is one, withdraws `zarr.json` and repeats both steps.
- **Rejected:** reading all shares once `zarr.json` is absent. One damaged chunk would make every process read the whole archive.
- **Cost:** two directory listings per completing process, and an empty file per repair.
- **Test:** `test_rank_completes_the_failed_repair_of_another_rank` in `tests/system/test_archive_durability.py`.
