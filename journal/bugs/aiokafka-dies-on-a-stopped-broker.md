# A rolling restart killed aiokafka's transactional producers far more often than under Kafka

Fixed. A stop of a stock client. Nothing was lost, and nothing aborted was read.

**How it showed.** Sixteen producers of aiokafka 0.15 died 12 times in 14 controlled restarts, in each of two runs. Under Kafka 4.4 one died in eight restarts.

**Cause.** aiokafka sends FindCoordinator to a random broker, and dies if the connection closes before the answer. After a broker's last step, its connections stayed open and silent until the process ended.
That took 30 ms, or up to half a second more on a node whose controller had to hand over. And a restart moves coordinators, so it is just then that producers look them up.

**Fix.** After its last step, the broker closes each connection as soon as it owes no answer there, and stops listening. aiokafka survives a connection that is closed already, or refused.

**What is left** is the client's own fault: its lookup can cross the closure, or wait behind a write that the broker never answers. Three died in 42 restarts after the fix, one of them with the seed that showed the bug.
On an overloaded machine, 32 producers later died 20 times in 55 restarts. Their debug logs show that each lookup went to the stopping broker at most 81 ms before the client saw the closure, and that none waited behind a write.

**Cost.** None.

**Tests.** `a_broker_that_has_stopped_closes_each_connection_behind_its_last_answer` fails if the connections are left open. That the broker's loop asks for this, and that the port closes, has no test of its own,
since from outside it differs from the process's end only by those 30 ms.

**Review.** Read only. No answer that is owed is dropped. The call at the broker's exit and the closing of the port are covered only by the measurement.
