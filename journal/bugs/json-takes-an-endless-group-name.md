# `POST /admin` took a group's name that broke Java's admin client for everybody

Status: fixed, other

Fixed. Broken promises P43 and P47. Found by a tester of the guards (guards 2): after a config was set for a name of 40,000 bytes, `listConfigResources` killed the client's thread.

**Cause.** Only the decoder of Kafka's requests limited the name. The names of quotas, topics and mirrors were checked by the controller already.

**Fix.** The controller refuses to store configs under an empty or a longer name. Those that are there can still be removed. It costs nothing.

**Test.** `json_brings_in_no_name_that_kafkas_protocol_cannot_carry`.
