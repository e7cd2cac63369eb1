package io.foreflow.cli.setup;

import io.foreflow.agent.conf.ShellVariables;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The servers that {@code install} gives the hook, and where their own start scripts look for JVM options. */
enum Server {
    /** Spark's shuffle service runs in the worker, or in a process of its own. */
    SPARK(
            List.of("spark-env.sh"),
            "spark-env.sh",
            new Variable("SPARK_WORKER_OPTS", Optional.empty(), ""),
            new Variable("SPARK_SHUFFLE_OPTS", Optional.empty(), "")),
    NODEMANAGER(
            List.of("hadoop-env.sh", "yarn-env.sh"),
            "yarn-env.sh",
            new Variable("YARN_NODEMANAGER_OPTS", Optional.of("HADOOP_NODEMANAGER_OPTS"), "")),
    NAMENODE(
            List.of("hadoop-env.sh", "hdfs-env.sh"),
            "hadoop-env.sh",
            new Variable(
                    "HDFS_NAMENODE_OPTS", Optional.of("HADOOP_NAMENODE_OPTS"), "-Dhadoop.security.logger=INFO,RFAS"));

    /**
     * One JVM's options.
     *
     * @param oldName of a variable that Hadoop puts in this one's place, unless it is empty
     * @param byDefault what the JVM gets if both are empty
     */
    record Variable(String name, Optional<String> oldName, String byDefault) {
        Stream<String> names() {
            return Stream.concat(oldName.stream(), Stream.of(name));
        }

        /** As the scripts write it, with what depends on a variable or a command unexpanded. */
        String textIn(ShellVariables scripts) {
            return names().map(scripts::textOf)
                    .filter(text -> !text.isEmpty())
                    .findFirst()
                    .orElse("");
        }
    }

    /** In the order in which one shell runs them. */
    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> scripts;

    final String usualScript;

    /** The first is that of the process that launches tasks, if any does. */
    @SuppressWarnings("ImmutableEnumChecker")
    final List<Variable> variables;

    Server(List<String> scripts, String usualScript, Variable... variables) {
        this.scripts = scripts;
        this.usualScript = usualScript;
        this.variables = List.of(variables);
    }
}
