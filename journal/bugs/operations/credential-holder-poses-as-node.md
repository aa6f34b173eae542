# A credential's holder can pose as a node to its other holders

Status: open

- **Known** from the threat model, and shown by the test below.
- **Symptom.** A process with a credential's file completes the handshake as the acceptor. If it can also receive the connections of another holder of that
  file, it can give that holder wrong data.
- **Cause.** The pre-shared key is the handshake's only proof, and both ends have it.
- **Design.** Nodes would derive a signing key from the cluster key, and sign a value exported from the TLS session. The credential's file would have the public key.
- **Tried.** Only the first step: the library of 0.9.0 refuses a file with that further key (`unknown key "node_public_key"`). Its jobs must keep running after the
  upgrade, and `credential renew` rewrites their files. A client could not tell a removed signature from an old node either, while those are supported.
- **Next step.** One release must accept the key before the next one writes it. No signature was implemented.
- **Test.** `HandshakeTest.KnownIssueRefusesAnAcceptorWithoutTheClusterKey`.
