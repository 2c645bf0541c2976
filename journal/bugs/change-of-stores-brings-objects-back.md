# A change of stores brought back the objects of a topic that was deleted meanwhile

Status: fixed, other

**How it showed.** The runbook copies the old store twice. A topic that was purged from only one of the stores kept its objects for good, and `hawser restore` listed it. The runbook warned against deleting one.

| option | against |
|---|---|
| Refuse the deletion while the brokers' stores differ | They are all the same after the first copy, and again before the second. A deletion at either time has the same effect |
| Mark each purged folder for good, and purge it whenever it returns | It would also delete the objects that an operator puts back from a backup of the store, to undo a deletion |
| The same, but only for a week after a broker has changed stores | Chosen. It costs an empty object for each deleted topic, and one listing every 20 s |

**Test.** `a_topic_that_is_deleted_amid_a_change_of_stores_leaves_no_object`.
