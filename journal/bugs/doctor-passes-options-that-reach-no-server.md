# `doctor` approved options that never reach the shuffle server

**Found by** a model that read the code, and one that tested `install`.

**How it showed.** It said that the settings load the hook when that was in `HADOOP_OPTS` beside a `YARN_OPTS`, or in `SPARK_WORKER_OPTS` for a service that runs apart.

**Cause.** It joined every variable that might count. Hadoop's `yarn-config.sh` replaces `HADOOP_OPTS` with `YARN_OPTS`, `yarn-env.sh` may replace what `hadoop-env.sh` set, and Spark gives a worker and a separate service different variables.

**Fix.** It reads Hadoop's two scripts as one, and follows Hadoop's rule. It knows a separate service by its process, and then wants `SPARK_SHUFFLE_OPTS`.

**Cost.** While a separate service is stopped, `doctor` takes the worker for its holder.

**Tests.** `HookChecksTest.anOptionThatHadoopsScriptsReplaceLoadsNoHook` and `aServiceThatRunsApartGetsOtherOptionsThanAWorker`.
