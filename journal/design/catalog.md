# Catalog traffic

Every process looked up and declared every field in every epoch. With 20,000 processes and 300 fields, that is 6 million
reads, each a round trip behind the writes, and 6 million batches.

| Option | Verdict |
|---|---|
| check declarations at the seal only | rejected: a rank needs the stored chunk shape, and conflicts would surface only at commit |
| ranks report whether they changed the catalog | rejected: a rank's unchanged declaration re-creates an object that an earlier undecided epoch deletes |
| servers report a change at the seal, and the join returns the last such epoch | chosen; the leader keeps it in memory, so the log is unchanged |

A client also caches what its own committed epoch declared, so a running job reads nothing. A new process lists the
catalog once, through its agent, instead of looking up each name.

For declarations, a rank asks the leader whether another rank sends the same set. Granting the first claim is unsafe: two
leaders can each grant one of two ranks, lose that answer, and deny the other. The leader denies a rank only in favour of
a lower session id, so the lowest is never denied, and about ln(20,000) = 10 ranks send the set.

`tests/client_faults/catalog_test.cc` counts the result: 64 clients with 100 fields read nothing in three epochs, and
fewer than 10 of them per epoch declare, on average.
