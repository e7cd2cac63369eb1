# A pod could speak for another application

**Found by** the model that built the support for Kubernetes.

**How it showed.** A pod that claimed another's id replaced its executors' lists of directories, and its hook was believed about their files, since pods choose their users. A log could also list another application's directories, anywhere but on YARN.

**Cause.** Nothing that a job cannot choose tied it to its files.

**Fix.** The kubelet names each pod's namespace, and agents know every application as `ID@NAMESPACE`. Every call from a pod's hook counts as its own application's. A pod's log gives only the names of directories, and no log can name one that another application was heard to list.

The controllers keep a run under its id alone, as 0.3.0 did, unless a driver of another namespace had that first. Spark draws the id at random, so a false driver comes later than the true one. `explain`, trials and rules take either form.

An earlier fix gave the id to the oldest claim on each node, among `sparkNamespaces`. A false pod could be the first there. Within one namespace, whoever can make a pod can still pose as any job, and can read its Secrets too.

**Cost.** Shuffles have longer names. While agents are upgraded, the two releases name them differently, and so share no predictions.

**Test.** `JobsInPodsTest`; `ExecutorsInPodsTest.aPodOfAnotherNamespaceCannotTakeAnApplicationsPlace`, `anApplicationKeepsItsIdFromAPodThatCameToTheNodeFirst` and `aPodsLogCannotNameAnotherPodsFiles`; `SparkAdapterTest.aLogCannotNameTheDirectoriesThatAnotherApplicationHasRegistered`.
