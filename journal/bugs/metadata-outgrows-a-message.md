# Raised limits let the metadata outgrow one message

Status: fixed, other

Fixed. A stop. The review's R24, which was only read.

**How it showed.** It was not run: it takes a gigabyte of metadata. No broker could then have started.

**Cause.** A broker is sent the metadata in one message, and nothing related the limits on topics, replicas and configs to that.

**Fix.** A node refuses limits that allow more than 900 MiB.

**Cost.** A file with such limits must be corrected before the upgrade.

**Tests.** `limits_that_would_let_the_metadata_outgrow_a_message_are_refused`.
It fails with the fix taken out.

**Review.** Read only. Users and ACLs are in the sum, since `controller.max_config_bytes` counts them. The sizes for a topic and a replica were not checked.
