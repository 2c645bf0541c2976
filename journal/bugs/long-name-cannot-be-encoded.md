# An error message or a quota that quoted a very long name could not be encoded

Status: fixed, wrong answer

Fixed. A wrong answer. One of the review's smaller things in shell.

**How it showed.** DescribeGroups, ConsumerGroupDescribe and ConsumerGroupHeartbeat could answer with a message of over 32,767 bytes. After a quota was set over HTTP for a name of
40,000 bytes, DescribeClientQuotas version 0 could not be encoded.

**Cause.** Only the controller's refusals were shortened, and only the Kafka port limited the length of names.

**Fix.** Those messages are shortened in the same way. The controller refuses to set a quota for a name of over 32,767 bytes.

**Cost.** None. A quota with such a name that was set earlier stays until it is removed.

**Tests.** `a_very_long_name_is_never_put_where_a_client_cannot_read_it` fails without the shortening.

**Review.** The shortening was read. Nothing was found.
