# `hawser cluster down` in a copy of a folder stopped the original

Status: fixed, wrong answer

Fixed. A wrong answer. The review's shell 11.

**How it showed.** With `--dir` naming a copy of a local cluster's folder, `cluster up` said that the cluster was running, and `cluster down` stopped the original.

**Cause.** Nodes were recognised by the absolute paths in `cluster.json`, which a copy inherits.

**Fix.** Nodes are recognised by their configuration files under the folder that was named.

**Cost.** None.

**Tests.** `down_in_a_copy_of_the_folder_leaves_the_original_running`, which fails on the binary of ab53891.

**Review.** Read only.
