# A server that is cut off from the coordinators accepts a revoked credential

Status: open

- **Status: fixed in part.**
- **Found by** reading.
- **Symptom.** The credential worked at that server until it reconnected.
- **Cause.** Servers learned of revocations only from directives.
- **Fix.** `credential revoke` also sends the revocation to every server, and names those that do not answer. A server that only
  the holder reaches still accepts the credential. It cannot tell that partition from an outage of the coordinators, through which
  it has to serve reads, so a lease would break that promise.
- **Bound.** A server checks a credential's expiry with its own clock, so `--lifetime` limits the exposure
  (`CredentialExpiresAtAServerThatIsCutOffFromTheCoordinators`). That is no fix: a credential without a lifetime still has no bound.
- **Cost.** One connection per server and revocation.
- **Test.** `RequestRouterTest.OperatorRevokesACredentialAtAServerWithoutALeader`, and `test_revocation_is_sent_to_each_server` in
  `tests/cli/test_keys.py`. `RequestRouterTest.KnownIssueRevocationAppliesAtAServerThatOnlyTheHolderReaches` shows the remainder.
