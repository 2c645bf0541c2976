# Many large DescribeConfigs held up all writes

Status: fixed, other

Fixed. A stall. The review's K25.

**How it showed.** 180 connections asked for 45 MB of configs over and over. Another client's write waited 15 s.

**Cause.** An answer had no bound, and was built and encoded in one step, four of them at a time.

**Fix.** The answer is built and encoded 256 resources or 1 MiB to a step. Resources beyond 80 MiB of it are answered `POLICY_VIOLATION`.

**Cost.** A millisecond's pause for each piece. A long answer is no longer a snapshot of one moment. The configs of about 50,000 topics fit one answer.

**Tests.** `describe_configs_answers_for_every_topic_in_order_over_many_steps` fails with the pause taken out. The review's script holds, and so does its control.

**Review.** Read only. The pieces share one barrier, and no reply of the controller can be mistaken for the end of a pause.
