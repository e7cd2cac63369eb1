# A pod could speak for another application

**Found by** the model that built the support for Kubernetes.

**How it showed.** A pod that claimed another's id replaced its executors' lists of directories, and its hook was believed about their files, since pods choose their users. A log could also list another application's directories, anywhere but on YARN.

**Cause.** Nothing that a job cannot choose tied it to its files.

**Fix.** The kubelet names each pod's namespace. An id belongs to the namespace whose claim on the node is oldest, and other pods are managed apart as `ID@NAMESPACE`. Every call from a pod's hook counts as its own application's. A pod's log gives only the names of directories, and no log can name one that another application was heard to list. Shutting the later pod out was rejected, as the first may be the false one.

One part is open. A false pod whose claim is the oldest on a node has the id there, with its priority, and the true one is scheduled on that node without other hosts' predictions. Only the API server knows better, and agents may not read pods. Within one namespace, whoever can make a pod can pose as any job.

**Cost.** None measured.

**Test.** `ExecutorsInPodsTest.aPodOfAnotherNamespaceCannotTakeAnApplicationsPlace` and `aPodsLogCannotNameAnotherPodsFiles`; `SparkAdapterTest.aLogCannotNameTheDirectoriesThatAnotherApplicationHasRegistered`. `anApplicationKeepsItsIdFromAPodThatCameToTheNodeFirst` is expected to fail.
