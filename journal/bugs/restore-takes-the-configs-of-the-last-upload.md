# A restored topic has the configs of its last upload

Open. Found by a tester, who raised `retention.ms` after the last upload, restored the topic, and saw its records expire. The old objects are untouched, so it can be restored again.

The command prints the configs that it uses, and `--set` changes them. A cure would write a new head whenever a config changes. There is no test.
