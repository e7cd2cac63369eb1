# For spark.kubernetes.executor.podTemplateFile. It loads the hook into executors whose image lacks the jar.
# Put Foreflow's image in the place of IMAGE.
apiVersion: v1
kind: Pod
spec:
  volumes:
    # The agent knows this volume by its name.
    - name: foreflow
      emptyDir: {}
  initContainers:
    - name: foreflow-hook
      image: IMAGE
      command: [cp, /opt/foreflow/agent/foreflow-hook.jar, /foreflow/]
      volumeMounts:
        - {name: foreflow, mountPath: /foreflow}
      resources:
        limits: {cpu: 100m, memory: 32Mi}
      securityContext:
        runAsNonRoot: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
        seccompProfile: {type: RuntimeDefault}
  containers:
    - name: spark-kubernetes-executor
      env:
        # Spark's entry point passes each such variable to Java, so a job's own extraJavaOptions still count.
        - {name: SPARK_JAVA_OPT_9999, value: "-javaagent:/foreflow/foreflow-hook.jar=pod:/foreflow"}
      volumeMounts:
        - {name: foreflow, mountPath: /foreflow}
