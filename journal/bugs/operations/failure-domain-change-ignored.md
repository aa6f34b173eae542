# A changed failure_domain was ignored unless the address changed too

Status: fixed

- **Found by** the model tester `control`.
- **Symptom.** After an edit of `failure_domain` alone, the map kept the old domain, and one rack held all replicas of some groups.
- **Cause.** `Membership::update_location` returned early for an unchanged address.
- **Fix.** From log format 5 on, either change takes effect. It is refused if fewer than three domains would remain.
- **Cost.** An edit that was ignored so far takes effect at the upgrade, and can move replicas.
- **Test.** `FailureDomainTest.ServerChangesItsDomainWithoutItsAddress`.
