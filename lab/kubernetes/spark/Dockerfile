FROM localhost/base AS spark
COPY jars /opt/spark/jars
COPY entrypoint.sh /opt/
USER 185:185
WORKDIR /tmp
ENTRYPOINT ["/opt/entrypoint.sh"]

# The two lines of docs/kubernetes.md.
FROM spark AS spark-with-hook
COPY --from=localhost/foreflow /opt/foreflow/agent/foreflow-hook.jar /opt/
ENV SPARK_JAVA_OPT_9999=-javaagent:/opt/foreflow-hook.jar=pod:/foreflow
