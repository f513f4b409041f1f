# `doctor` missed datagrams between nodes

- **Found by:** An independent model tester of the connectors and fault injection.
- **Symptom:** Heartbeats by UDP on a chosen port, or on a Unix datagram socket, passed the check for bypasses.
- **Cause:** Only listening sockets and declared ports were known.
- **Fix:** Every bound address is recorded, and `doctor` also intercepts sends. Failing at every bound datagram socket would have accused a node's DNS
  or metrics client.
- **Test:** `ConnectionRedirectorTest.listsDatagramsOnlyBetweenNodes`.
