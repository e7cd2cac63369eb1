# A pod could speak for another application

**Found by** the model that built the support for Kubernetes.

**How it showed.** A pod that claimed another's id replaced its executors' lists of directories, and its hook was believed about their files, since pods choose their users. A log could also list another application's directories, anywhere but on YARN.

**Cause.** Nothing that a job cannot choose tied it to its files.

**Fix.** The kubelet names each pod's namespace. An id belongs to the namespace whose claim on the node is oldest, and other pods are managed apart as `ID@NAMESPACE`. Every call from a pod's hook counts as its own application's. A pod's log gives only the names of directories, and no log can name one that another application was heard to list. Shutting the later pod out was rejected, as the first may be the false one.

The chart also tells agents of `sparkNamespaces`. A pod outside those is always `ID@NAMESPACE`, on every node. Renaming it only once the true pod comes was rejected, since its hook would by then be believed about that id.

One part is open, and these ways were weighed. Endpoint slices give a pod's namespace, but not whose an id is. The controllers see drivers' labels, but a false driver chooses its own. Qualifying every id would work, at the price of every user's ids in commands and rules.
Among the listed namespaces, a false pod whose claim is the oldest on a node has the id there, with its priority, and the true one is scheduled on that node without other hosts' predictions. Only the API server knows better, and agents may not read pods. Within one namespace, whoever can make a pod can pose as any job.

**Cost.** Applications outside a `sparkNamespaces` that is set get longer ids.

**Test.** `ExecutorsInPodsTest.aPodOfAnotherNamespaceCannotTakeAnApplicationsPlace`, `aPodOutsideSparksNamespacesCannotHaveAnIdThoughItComesFirst` and `aPodsLogCannotNameAnotherPodsFiles`; `SparkAdapterTest.aLogCannotNameTheDirectoriesThatAnotherApplicationHasRegistered`. `anApplicationKeepsItsIdFromAPodThatCameToTheNodeFirst` is expected to fail.
