# Two unrelated names of one machine count as two failure domains

Status: fixed

- **Status: fixed.**
- **Found by** reading.
- **Symptom.** With default domains, that machine could hold two copies of a group, and both copies of a two-copy commit.
- **Cause.** A default failure domain is the host's name, and only spellings were compared.
- **Fix.** A server with a default domain compares all hosts with its machine's name and interface addresses when it starts, and
  registers with the domain of that machine's first server. Resolving the names in `cluster init` was rejected, since it misses a
  machine with one name per network. Loopback addresses and explicit domains are taken as the operator gave them. The lookups end
  after 10 s, so while the name service is down, a starting server can miss an alias.
- **Regression.** A cluster with three addresses of a single machine then did not start. It keeps its domains, as one on loopback
  addresses does: no placement survives that machine. See `ClusterOnOneMachineKeepsItsFailureDomains`.
- **Cost.** One lookup per host at a server's start. A cluster that has such names moves replicas after the upgrade, and a server
  exits if fewer than three domains would remain.
- **Test.** `test_addresses_of_one_machine_are_one_failure_domain` in `tests/system/test_operator_commands.py`.
  `HostAliasesTest` covers the choice of the domain.
