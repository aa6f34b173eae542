# A client without `trusted_network` sent plaintext through a shared agent

Status: fixed

- **Found by** a model tester with a recording proxy, before the release of encryption.
- **Cause.** An agent's identity had neither `trusted_network` nor `EPOCHSTORE_ENCRYPT_LOOPBACK`, so the first client chose the protection for all.
- **Fix.** Both are part of the identity.
- **Test.** `test_client_without_trusted_network_encrypts_beside_a_trusting_agent`.
