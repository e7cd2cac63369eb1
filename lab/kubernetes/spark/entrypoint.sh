#!/bin/sh
# Starts what Spark's Kubernetes backend asks for. Spark's own entry point is in none of its jars.
# shellcheck disable=SC2046
set -eu
export CLASSPATH="$SPARK_CONF_DIR:/opt/spark/jars/*"
if [ "$1" = driver ]; then
    shift
    # The benchmark's driver waits for a line before each part of its job.
    printf '\n\n\n' | "$JAVA_HOME/bin/java" -Xmx1g -Dio.netty.tryReflectionSetAccessible=true \
        $(printf -- '--add-opens=java.base/%s=ALL-UNNAMED ' java.lang java.lang.invoke java.net java.nio java.util sun.nio.ch sun.util.calendar) \
        org.apache.spark.deploy.SparkSubmit --deploy-mode client --conf "spark.driver.bindAddress=$SPARK_DRIVER_BIND_ADDRESS" "$@"
else
    exec "$JAVA_HOME/bin/java" $(env | sed -n 's/^SPARK_JAVA_OPT_[0-9]*=//p') "-Xms$SPARK_EXECUTOR_MEMORY" "-Xmx$SPARK_EXECUTOR_MEMORY" \
        org.apache.spark.scheduler.cluster.k8s.KubernetesExecutorBackend --app-id "$SPARK_APPLICATION_ID" \
        --executor-id "$SPARK_EXECUTOR_ID" --podName "$SPARK_EXECUTOR_POD_NAME" --hostname "$SPARK_EXECUTOR_POD_IP" \
        --cores "$SPARK_EXECUTOR_CORES" --resourceProfileId "$SPARK_RESOURCE_PROFILE_ID" --driver-url "$SPARK_DRIVER_URL"
fi
