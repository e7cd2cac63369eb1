package io.foreflow.agent.process;

import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Starts JVMs like this one. */
public final class ChildJvm {
    /** Options that often open a port, which a second process could not have. */
    private static final Pattern MONITORING =
            Pattern.compile("-Dcom\\.sun\\.management\\.|-javaagent:|-agentlib:jdwp|-Xrunjdwp");

    static {
        // By default Java starts processes through a helper in its own directory, which an update of Java removes.
        System.getProperties().putIfAbsent("jdk.lang.Process.launchMechanism", "FORK");
    }

    private ChildJvm() {}

    public static ProcessBuilder running(Class<?> main, List<String> moreOptions, String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(ChildJvm::mayShare)
                .forEach(command::add);
        command.addAll(moreOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        // Java does not start in a directory that has been deleted.
        File directory = new File(System.getProperty("user.dir"));
        builder.directory(directory.isDirectory() ? directory : new File("/"));
        // What these hold is among this JVM's own options.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        return builder;
    }

    static boolean mayShare(String option) {
        return !MONITORING.matcher(option).lookingAt();
    }
}
